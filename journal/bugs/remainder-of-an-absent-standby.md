# A standby that is stopped or cut off at the end hid the loss of what only its pipe had

Seen in an independent test of the operator's tools, and repeated in the simulator. The standby's pipe is under a second longer than the
primary's. No viewer plays the difference, and the standby exited with 0.

**SIGTERM at both.** The standby exited at once. In 75 simulated runs with the signals up to 1.5 s apart, the stream always ended, and had
all of the primary's input. The attempt kept a stopping standby until its pipe ended. That published remainders of 200 to 600 ms, but
the stop of a standby whose pipe stayed open took 2.5 s, in which it could still take over. It was reverted.

**Cut off across the end.** The primary cannot tell that standby from one that has failed, so it has to mark the end. A standby that
returns within 3 s withdraws the end, and one that returns after the deadline exits with 1. In between, its remainder is published in
time as a new stream, which has no keyframe. Viewers have reached the end by then, so no fix can deliver it; only the status could change.

**Fix.** The status is now 1 in both cases. A stopping standby waits 0.5 s for its pipe to end, and then up to 2 s for the commit with that
end, but never takes over. A remainder that begins a timeline counts as missing up to its first keyframe.

**Cost.** The stop of a standby on a pipe takes that long. The remainder is still not played.

**Tests.** `PublisherReturnTest.RemainderOfAStoppedStandbyIsAnError`, `RemainderThatBeginsAStreamWithoutAKeyframeIsAnError` and
`StopOfAStandbyBesideARunningStreamIsNoError`.
