# A congested seeder lowered the quorum

**Found by** the hostile scenario search. In a pool of five, a segment was published with three holders instead of four.

**Cause.** A seeder with a collapsed uplink lost its heartbeats for a second, and counted as failed. The quorum then spared a second seeder.

**Fix.** Until its registration expires, after 3 s, a silent seeder is the one that the quorum spares. The live ones can always reach
that quorum. Simulated, none of 17 seeds breaks `replication`, against 7. A longer silence still counts as a failure.

**Cost.** In a pool of six or fewer, segments wait for all remaining seeders for 3 s after a crash, instead of about 1 s. One that lags is
excluded after 750 ms, as before.

**Test.** `CongestedSeederTest.LostHeartbeatsDoNotLowerTheQuorum`.
