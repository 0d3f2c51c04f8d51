# A rewrite of the browser's buffers repeated a picture

**Found by** CI, where `test_media_that_the_browser_evicts_is_written_again` failed once. On cores with five runnable processes each, it failed 16 of 40 times.

**Symptom.** The pictures' times went 3.80, 3.84, 3.80. I first expected a late picture, because the test also limits the interval between pictures.

**Cause.** To write media again, the page clears its buffers and seeks to the position that it read before. A playing element shows pictures up to a display interval ahead of `currentTime`, and keeps playing
while the buffers are cleared. The same seek follows a change of the audio track and a frame that turns out to last longer. Only a change of the MediaSource allowed for the lead.

**Fix.** All four use `MediaWriter.continuationPosition`, and a rewrite reads it when the seek is applied. It omits at most 80 ms, which is about what the seek takes.

**Test.** The same test, unchanged, then repeated no picture in 24 runs on those cores. One of them failed because the starved browser showed nothing for 1.9 s.

In the same CI run, `test_hls_fallback_plays_media_segments_of_one_frame` read `buffered.length` and `buffered.end(0)` in two scripts, between which the start's seek emptied the buffer (4 of 40 runs).
One script now reads both, there and in five other waits. No limit changed.
