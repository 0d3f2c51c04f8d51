# A backward step below 0.5 s cost the page pictures, with no event

Found while fixing [longer steps](backward-step-freezes-the-page.md).

**Cause.** Such a step is no discontinuity, so the later frames replaced the earlier ones with the same times. Without B-frames, `DecodeTimeGenerator` also took it for reordering, and hid it from the timeline.

**Fix.** The earlier guess that this needs each codec's picture order count was wrong. A reordered picture fills a hole in the presentation times, and a stepped one finds none. After 16 pictures in order,
the generator lets such a time pass. The timeline joins the frames wherever a decoding time decreases, and changes its offset for audio and cues as at other steps.
A keyframe moves only as far as its presentation time overlaps, since decoding times also decrease where a clip with B-frames follows one without.

Real processes, a step of -0.3 s, one run each:

| browser and feed | before | after |
| --- | --- | --- |
| Chromium, no B-frames | Pictures out of order, and 7 omitted | None omitted |
| Chromium, B-frames | 6 omitted | None |
| Firefox, either | 8 omitted | None |

**Open.** B-frames without decoding times leave holes all the time, and their generated decoding times are right only from a keyframe on. A stream without video, the first segment after a break,
and the first 16 pictures without decoding times are not checked either.

**Tests.** `DemuxerTest.ShortBackwardStepIsNotTakenForReordering` and tests/browser/media_timeline_test.js. `DemuxerTest.ShortBackwardStepShowsInGeneratedDecodingTimes` is an expected failure.
