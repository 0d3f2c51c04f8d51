# A standby started before the primary

Found by an independent test of the fixes (`standby_precedes_primary_on_file`). Viewers got the standby's fallback file and
only the end of the program, and both publishers exited with 0.

**Cause.** [The primary's wait for viewers](restart-of-all-servers-repeats-a-file.md) takes 3 s, and a standby left it
only 2 s. On a pool that had served an earlier stream, the standby did not wait at all.

**Fix.** A waiting primary replies with a reserved standby ID, which the seeders pass on, and the standby waits while they
report it. The 2 s now also apply after an ended stream, and on a file after one that has stopped. A fixed 5 s was rejected
untried: a standby without a primary would lose the start of a live feed.

**Cost.** One value on the wire. A standby without a primary begins a pool's next stream 1.7 s later.

**Tests.** `SuccessionTest.StandbyLetsAPrimaryStartThatWaitsForViewers` and `StandbyLetsThePrimaryStartTheNextStreamOfAPool`.
