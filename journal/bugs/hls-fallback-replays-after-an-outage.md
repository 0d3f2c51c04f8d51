# After an encoder outage, the HLS fallback showed the last 6 s again

Found by an independent test of the clients (`hls_fallback_replays_media_after_an_outage`), with an outage of 12 s.

**Cause.** A new instance of hls.js starts 6 s before the end of the playlist, which still lists the media from before the outage.

**Fix.** The page remembers the media segment that it played last. A new instance seeks to the end of its buffer until it has loaded that one.
The tester's script now shows no picture twice, in Chromium and Firefox. A start at the next media segment failed with a keyframe interval of 8 s: nothing played.

Under CPU load, the test later failed in 2 of 16 runs, because the element played for up to 20 ms before a seek. The playback rate is now 0 until the last seek.

**Cost.** Playback resumes with less than its usual buffer. A browser's own HLS player, which has no such control, is unchanged and was not tested.

**Test.** `test_hls_fallback_repeats_no_media_at_a_restart`.
