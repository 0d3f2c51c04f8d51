# An encoder restart during a video pause is not reported

Open. Found by an independent test of the publisher on real processes, with pipe, UDP and RTP inputs.

**Symptom.** The video ends after 4 s and the audio after 9 s. The encoder restarts 7 s later. Viewers report no gap, and the media time is
7 s short. With video until the restart, they report 7,000 ms.

**Cause.** The audio is the boundary stream when the restarted video arrives. `StreamParser::track_activity` changes the clock and resets the
continuity counters, so the frame is no discontinuity, and `Segmenter` begins no splice.

**Why it is open.** Delayed frames also have earlier timestamps than the audio. In general only the next audio packet distinguishes a restart,
and it arrives after the cut.

**Test.** `VideoPauseTest.KnownIssueEncoderRestartDuringAPauseIsNotReported`.
