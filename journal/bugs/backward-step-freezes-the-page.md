# A discontinuity between keyframes cost the page its pictures, with no event

Found by an independent test (`page_step_within_gop_omits_pictures`). A step of the timestamps by -3 s or +30 s, with 4 s between keyframes, cost 3.8 s of pictures.

**Cause.** The step is a discontinuity, at which the demultiplexer and the timeline required a keyframe. Neither counted what it dropped.

**Fix.** The earlier guess that only the publisher can tell a step from a splice was wrong: the page has the same bytes. The demultiplexer continues if no gap precedes the segment, and both the continuity counter and
H.264's `frame_num` continue. The timeline then joins the decoding times. Otherwise both count the pictures that they drop, and each such segment has a `jump` event.
It is not a `skipped` event, because the segment was delivered and its sound plays.

Real processes, one run each, with 4 s between keyframes:

| feed | longest freeze | omitted pictures | reported |
| --- | --- | --- | --- |
| -3 s, -0.7 s or +30 s in Chromium; -3 s with B-frames in Chromium and Firefox | 0.1 s | None | Nothing |
| -3 s, and three pictures removed at the step | 2.0 s | 3.36 s | 3.36 s, in five events |

**Rejected.** The counter alone, which would cover HEVC and AV1 too. A remultiplexer makes it continue across any splice, and a browser's decoder fails at a missing reference.
A flag from the publisher would change the signed format.

**Cost.** An unrelated source passes both checks in about 1 of 256 splices between keyframes, or 1 of 16 behind a remultiplexer. Its pictures are then damaged until the next keyframe.
[That is a known issue](splice-shows-damaged-pictures.md).

**A second cause.** Another test (`clients4_step_freezes_page_beyond_keyframe`) found a freeze of 4.6 s in Chromium with a keyframe every second, also in 0.4.0. If the keyframe came in a later segment than the break,
the video had a hole. Chromium stopped at one of 0.2 to 0.3 s, which is too short for the check for evicted media. The last picture now lasts until that keyframe.
With the continuation above disabled, steps 0.2 and 0.3 s before a keyframe froze for 4.6 s before, and for 0.3 and 0.4 s after.

A backward step below 0.5 s is [another bug](short-backward-step-omits-pictures.md).

**Tests.** `DemuxerTest.DiscontinuityNeedsNoKeyframeOnlyIfTheCounterAndTheFrameNumberContinue`, tests/browser/media_timeline_test.js and live_player_test.js.
