# A recorder that started near the end of a stream exited with an empty file

Found by an independent test of the core (`recorder_started_between_streams_exits_empty`). The status was 0, and nothing was reported.

**Cause.** The viewer had selected a segment of the ended stream, but began its accounting at the origin of the next. It then discarded the first
stream's rest as passed, and finished at its end. It also finished there if that rest had no keyframe.

**Fix.** A viewer that connected before the end plays the rest first. One that connected after it, and has played none of it, passes over that end
when it reaches it or when the next stream begins.

**Tests.** `SuccessionTest.ViewerThatStartsJustBeforeAnEndPlaysTheRestOfThatStream` and `ViewerThatStartsJustAfterAnEndPlaysAllOfTheNextStream`.
