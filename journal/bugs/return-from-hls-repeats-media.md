# The return from HLS repeated media at a long live delay

Found by an independent test (`clients_return_from_hls_repeats_media`). It is a regression of sharing one timeline between both sources.

**Cause.** Only the HLS loader removed an overlap with the previous source. A viewer with a longer delay than the origin's resumes before the end of the HLS media.
A viewer that a new token restarts, and its preroll, had the same fault by reading.

**Fix.** The player answers for every new source whether its first segment would repeat media. The viewer's segments are dropped until a keyframe follows that media.

**Rejected.** Staying on HLS until the viewer has passed it. That never returns if the playlist's dates are ahead of the publisher's.

**Test.** tests/browser/live_player_test.js.

**A regression of this fix.** An independent test (`page_return_from_hls_in_last_gop_loses_end`) returned in the last GOP. The page closed HLS and waited for a keyframe that never came,
so it omitted the rest without an event and never ended. Now a keyframe that repeats HLS media only suspends the HLS downloads. The page returns at a keyframe after that media,
and HLS resumes with its own demultiplexer if the viewer ends or stops first. The picture stands until then. A new loader could not resume, since it needs a keyframe too.
A viewer that a new token restarts in the last GOP has no other source, so its last segment ends the element and gives a `gap` event. That case was found by reading, and not run.
The tests are in tests/browser/source_selector_test.js.
