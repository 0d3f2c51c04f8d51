# The page omitted the last pictures before a gap in open GOPs

**Found by** repeating the end-to-end tests on busy cores. `test_hls_fallback_decodes_the_whole_open_gop_after_a_gap[b_frames]` failed in 5 of 14 runs, with 126 of at least 127 frames. It is a regression of the page's timeline in 0.4.1.

**Cause.** After a gap, a keyframe that is no IDR picture needs a lead-in, which only a seek hides. The page therefore writes no video beyond the gap, and seeks once the element waits. A decoder holds its last frames until
it gets further ones, so the seek discarded them. I first blamed Chromium's frame counter, since runs with the same pictures counted 126 and 127. But the passing runs lost pictures too.

**Fix.** Near such a keyframe the page ends the MediaSource, which drains the decoder, and the seek follows the last picture. The next append opens the source again. An element that still waits after 0.5 s seeks as before.

| frames decoded | before | after |
| --- | --- | --- |
| `b_frames`, 9 and 6 runs | 126 or 127 | 129 |
| `order_count`, 6 runs each | 139 | 141 |

**Test.** The same test, which now requires all of those frames.

**A regression of that fix**, found by a tester: if the page's thread was busy for a second during the drain, the element reached the source's end and stayed paused. I had assumed that the seek always comes first.
The seek now continues such an element. `test_open_gops_continue_after_a_long_task_of_the_page_at_a_gap` shows it. Checking only `ended` passed that test but not the tester's script.
I then guessed that the duration had grown again before the seek. In fact the element ended after the seek had begun, while its buffers were cleared, so the page decides when it sets the position.

**Without audio.** Such a stream was at first not drained, because its element would end and pause there, and lost two or three pictures. The seek continues an ended element anyway, so it is now drained too.
The player stops that `ended` event, which an embedding page would take for the end of the stream. The case `without_audio` of both tests shows it.
I rejected a silent audio track: it cannot be added without restarting the element, and can cost an unmuted element its autoplay.
