# A standby started before the primary after a live stream

Found by an independent test of the fixes (`standby_precedes_primary_after_live_stream`). Viewers got the fallback feed and
only the program's last second.

**Cause.** A network feed has no end marker, so a standby on a live feed took the pool's previous stream for an interrupted
one, however old, and did not [wait for the primary](standby-precedes-the-primary.md).

**What failed.** The first fix waited if most seeders dated the newest commit as over 12 s old. That left the first 12 s, an epoch
without a commit, and restarted seeders (`standby_precedes_primary_without_commit_age`, from the next independent test).

**Fix.** The pool's history no longer counts. A standby always waits, unless it has its own evidence of a running stream: it
has seen a publisher at work, or its input contains the stream and the next byte can still meet its deadline. The second
clause serves a standby that a supervisor restarts on its file. The tests for an end marker, a stopped epoch, the kind of
input and the commit's age are gone.

A third test showed that seeders report a publisher for 0.5 s after its exit (`standby_precedes_primary_right_after_end`). Reports
now count as evidence only after 1 s of contact, as they do for a primary, and not if that publisher has ended its stream
(`SuccessionTest.StandbyLetsThePrimaryStartRightAfterTheExitOfAnotherPublisher`).

**Cost.** A standby that starts alone on a live feed just after a failure begins its epoch 1.7 s later. It
[keeps that input](standby-loses-input-while-waiting.md).

**Tests.** `SuccessionTest.LiveStandbyLetsThePrimaryStartAfterAStreamWithoutAnEndMarker`,
`LiveStandbyLetsThePrimaryStartIfNoSeederCanDateACommit`, and `RestartedStandbyContinuesItsFileWithoutWaitingForAPrimary`
for the other side.
