# A splice behind a remultiplexer can show damaged pictures (open)

It is the cost of [playing through a step](backward-step-freezes-the-page.md). An independent test (`fixpage_splice_shows_damaged_pictures`) showed 2.7 and 3.5 s of damaged pictures with 4 s between keyframes.

**Cause.** A remultiplexer makes the continuity counter continue, which leaves only `frame_num`.

**Tried.** I read the slice headers of two x264 clips of 20 s with 2 s between keyframes, and counted which of the 245,000 possible splices pass. The second check requires the picture order count to advance
exactly as the presentation time would.

| settings | `frame_num` | and the order count |
| --- | --- | --- |
| no B-frames | 6.3% | 6.3%: x264 writes none |
| two B-frames | 7.0% | 2.0% |
| x264's default | 7.1% | 2.0% |

It is not built. It gains nothing without B-frames, and would reject real steps at a variable frame rate.

**What stands in the way.** Two encoders with the same settings and aligned GOPs have the same parameter sets, frame numbers and order counts. Only the decoded picture differs from a step, and a browser reports no error for it.
The choice is therefore between a freeze at every step and damage at such a splice. The page plays on, as it always has when the remultiplexer also restamps the timestamps, so that there is no discontinuity.

**Test.** `DemuxerTest.SpliceBehindARemultiplexerWaitsForAKeyframe` is an expected failure.
