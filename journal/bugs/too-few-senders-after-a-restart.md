# A viewer kept two senders after a restart of the pool

Found when a change of the viewers' start time made `SpareCpuTest` skip two segments.

**Cause.** A viewer evicted two senders that restarted a moment after the others. Sender changes then pause while the pool resumes,
so it replaced them only 2.7 s later, and fell behind.

**Fix.** That pause applies only to a viewer that has its four senders. Of 24 simulated restarts with 220 viewers, 2 cost a segment instead of 7.

**Test.** The case `Restart` of `SpareCpuTest.FaultCostsNoSkip`.
