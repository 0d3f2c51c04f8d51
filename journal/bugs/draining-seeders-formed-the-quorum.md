# Draining seeders formed the quorum

**Found by** the hostile scenario search, as the `replication` violations of a half-isolated pool's restart. 29 of 32 seeders get SIGTERM, and 16 cannot reach the publisher.

**Cause.** A draining seeder serves for 2 s and still acknowledges segments. Five of them formed the quorum and then exited, while one of the three that stayed had the segment.

**Fix.** A quorum includes three seeders that are not draining, or all of them if there are fewer. Simulated, 1 of 8 seeds breaks `replication`, against 5. In that seed, the segment was published
just before the signal, and an isolated seeder got it 2.1 s later. This was not measured on real processes.

**Cost.** A commit can wait for as long as the drain lasts. In that scenario the viewers skip 290 of 1,872 segments on average, against 267, nearly all while the pool has a tenth of its capacity.

**Open.** The scenario still breaks `recovery` for 15 to 49 viewers. They take 73% of the caps, and the copies for the isolated seeders another 15%, which is above the 85% for which a pool is to be sized.
A backlog of one second then takes 7 s to drain, and the skips end within 3 s of the restart.

**Tests.** `PublisherTest.WaitsForThreeHoldersThatAreNotDraining`, and the expected failures of `KnownIssueHostileTest`.
