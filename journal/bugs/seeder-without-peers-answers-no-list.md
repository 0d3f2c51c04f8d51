# Seeders that waited for their publisher confirmed no token

Found by an independent test (`operator4_upgraded_seeders_end_renewing_viewer`). Seeders with `--publisher` and no `--peers` ran before their publisher. `watch --list-streams` failed, and a waiting viewer of 0.4.0 exited when
its first token expired, because its renewal was never confirmed. It was a regression.

**Cause.** [A seeder answers lists only after it has heard other servers](restarted-seeder-lists-nothing.md), so that a client gets a better answer elsewhere. These seeders learn of each other from the publisher, so none answered.

**Fix.** A seeder without peers that has heard no server since its start answers after 2 s. From its first contact on, the former rule applies.

**Cost.** Such a seeder lists only the default stream if it restarts while cut off from its publisher, as 0.4.0 does. A pool with named streams has `--peers`.

A second tester showed that cost on real processes, so it is a known issue.

**Tests.** `SeederReportTest.SeederWithoutPeersListsTheDefaultStreamBeforeItsPublisherRuns`, and the expected failure `KnownIssueRestartedSeederWithoutPeersListsNoNamedStream`.
