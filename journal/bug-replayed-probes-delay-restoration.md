# Replayed probes could delay restoration

A review of the specification found it, and a unit test confirmed it: during a replay of recorded Inventories, a seeder challenged no new peer.

**Cause.** All unvalidated probes shared one budget.

**Fix.** A seeder remembers the latest cookie time of each sender. A probe that is not later cannot use the lower half of the budget, which
is twice as deep and has the same rate.

**Open.** A peer whose machine has restarted can have an earlier clock. Its probes then compete with the replays, but it is still found by
the probes that go to it. So does one in whose name a probe without a sender field is replayed.
Only a record of every cookie ever seen would tell them apart (`HolderMonitorTest.KnownIssueReplayDisplacesTheChallengeOfARebootedPeer`).

**Test.** `HolderMonitorTest.ReplayedProbesDoNotDisplaceChallengesOfNewOnes`.
