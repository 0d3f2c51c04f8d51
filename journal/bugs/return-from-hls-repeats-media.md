# The return from HLS repeated media at a long live delay

Found by an independent test (`clients_return_from_hls_repeats_media`). It is a regression of sharing one timeline between both sources.

**Cause.** Only the HLS loader removed an overlap with the previous source. A viewer with a longer delay than the origin's resumes before the end of the HLS media.
A viewer that a new token restarts, and its preroll, had the same fault by reading.

**Fix.** The player answers for every new source whether its first segment would repeat media. The viewer's segments are dropped until a keyframe follows that media.

**Rejected.** Staying on HLS until the viewer has passed it. That never returns if the playlist's dates are ahead of the publisher's.

**Test.** tests/browser/live_player_test.js.
