# A publisher that omitted its pipe exited with 0

Found by an independent test (`omitted_pipe_input_exits_with_success`).

**Symptom.** After a looping slate or a recent encoder restart, the next publisher omitted the first 2 s of a different clip as a possible repeat, or all of a short one, and exited with 0.

**Cause.** On a timeline that it continued, a pipe counted from its first published byte. That is right only for input that the stream may already have.

**Fix.** If no commit has matched the pipe, it counts from its first keyframe since the epoch began, and what the publisher passes over is missing. The status is then 1.

**Not fixed.** The omission itself. Irregular timestamps cannot show a late copy, and the comparison refutes only lags that the input has already covered. Viewers report it.

**Test.** `SuccessionTest.OmissionOfAPipeAsAPossibleRepeatIsAnError`.
