# A congested seeder lowered the quorum

**Found by** the hostile scenario search. In a pool of five, a segment was published with three holders instead of four.

**Cause.** A seeder with a collapsed uplink lost its heartbeats, and counted as failed. The quorum then spared a second seeder.

**First fix.** Until its registration expired, after 3 s, a silent seeder was the one that the quorum spares. None of 17 seeds broke `replication`, against 7.
The test then passed only by its seeds: 21 of the seeds 11 to 210 still failed, because the seeder stays silent for up to 7 s.

**Fix.** The quorum spares one seeder of the pool, and any silent or lagging seeder is that one. The quorum is then all of the others, between three and five,
which is the most that can be reached. A seeder belongs to the pool until it leaves in order, or for 30 s after its registration has expired. None of those 200 seeds fails now.

| rejected | reason |
| --- | --- |
| Keeping registrations for longer | Their number also sets the quorum after an outage of the publisher, which would then wait for dead seeders. |
| Remembering a silent seeder for ever | A crash, or a restart at another address, would cost a small pool its spare for good. |

**Cost.** In a pool of six or fewer, segments wait for all remaining seeders for 33 s after a crash, instead of 3 s, and while a seeder lags. A second failure in that time
delays one commit by up to 750 ms.

**Bound.** With two or more seeders cut off, the promised number can exceed the seeders that any copy can reach. `cut_off_seeders_lower_the_quorum` cuts five of eight off from
the publisher and from the other three, and expects five copies. Only a publisher that stops satisfies it. The publisher receives the same datagrams as if the five had crashed, and then it
must continue. The script therefore still fails on real processes, with three copies of three possible.

**Tests.** `CongestedSeederTest.LostHeartbeatsDoNotLowerTheQuorum`, `PublisherTest.SilentSeederIsTheSpareForAWholeWindow`, `ProgressTest.LaggingSeederIsTheSpare`, and the expected failure
`SlowNodeTest.KnownIssueQuorumCountsSeedersThatAreCutOff`, which now requires all four reachable holders.

**A cost that a tester measured.** With six seeders, of which one was killed, a second that got 45% loss or an MTU black hole within 33 s delayed a commit. A viewer with the automatic delay then skipped a segment in 6 of 6 runs, and none before the fix.
Delays of 2 and 4 s skipped nothing. The fix stays, since too few copies are worse. This case has no test.
