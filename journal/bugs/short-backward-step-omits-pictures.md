# A backward step below 0.5 s cost the page pictures, with no event

Found while fixing [longer steps](backward-step-freezes-the-page.md).

**Cause.** Such a step is no discontinuity, so the later frames replaced the earlier ones with the same times. Without B-frames, `DecodeTimeGenerator` also took it for reordering, and hid it from the timeline.

**Attempt (0999fc9e, undone).** The earlier guess that this needs each codec's picture order count was wrong. A reordered picture fills a hole in the presentation times, and a stepped one finds none. After 16 pictures in order,
the generator lets such a time pass. The timeline joins the frames wherever a decoding time decreases, and changes its offset for audio and cues as at other steps.
A keyframe moves only as far as its presentation time overlaps, since decoding times also decrease where a clip with B-frames follows one without.

Real processes, a step of -0.3 s, one run each:

| browser and feed | before | after |
| --- | --- | --- |
| Chromium, no B-frames | Pictures out of order, and 7 omitted | None omitted |
| Chromium, B-frames | 6 omitted | None |
| Firefox, either | 8 omitted | None |

**Why it was undone.** A tester (`lastpage_timestamp_jitter_interrupts_sound`) gave one picture a second an early timestamp, with all else exact. The attempt took each for a lasting step, and moved the audio too.
Pictures that were 60 ms early cost 0.9 s of silence in 20 s, and 300 ms cost 4.7 s, with no event. Over HLS, the page then jumped over 6.2 s of intact media. That cost recurs, where a step's is paid once, so the old bug is the smaller one.
A fix must wait for the following pictures or the audio to confirm a step.

**Test.** A `todo` test in tests/browser/media_timeline_test.js.
