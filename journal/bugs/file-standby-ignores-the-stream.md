# A standby read its file without regard to the stream

Found by an independent test of the standby: `late_file_standby_replays_stream.py` and
`file_standby_runs_ahead_during_outage.py`.

**Symptom.** A standby that started 42 s late played the file again after its end. One that kept reading through an outage
of the pool skipped 15 s at its takeover, of which 1 s was reported.

**Cause.** A standby paced its file from its own start. Once it was further from the stream than its buffer is long, it
matched no commit, and resumed by arrival times, which mean nothing for a file.

**Fix.** `FileFollower` reads the file unpaced up to the newest commit's position, then up to its timestamp, and rewinds if
neither matches. After a match it pauses the file while a segment has awaited its commit for 500 ms. A search of the whole
file was rejected, because it finds the wrong iteration of a looped file.

**Cost.** A publisher that is restarted on the file of an unfinished stream no longer starts it again. One that starts on
another file first reads that up to the stream's position.

**Tests.** `SuccessionTest.LateStandbyOnTheSameFileRepeatsNothing`, `FileOfAStandbyWaitsThroughAnOutageOfThePool`,
`RestartContinuesTheSameFileAndPlaysAnotherFromItsStart` and `LoopedInputContinuesInTheSameIteration`.
