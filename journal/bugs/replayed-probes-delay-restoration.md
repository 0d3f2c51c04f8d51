# Replayed probes could delay restoration

A review of the specification found it, and a unit test confirmed it: during a replay of recorded Inventories, a seeder challenged no new peer.

**Cause.** All unvalidated probes shared one budget.

**Fix.** A seeder remembers the latest cookie time of each sender. A probe that is not later cannot use the lower half of the budget, which
is twice as deep and has the same rate.

The first version kept that time for each address. A rebooted peer has an earlier clock, so its probes still competed with
the replays, as did those of a peer in whose name a probe without a sender field was replayed. Each Inventory now has a
random clock ID of its process, and the time is kept for each address and ID. A cache of seen cookies would need no field,
but any recording longer than the cache defeats it. An added field of 4 bytes failed
`SlowNodeTest.StalledPublisherDetectsTheEndOfALongCongestion`, whose seeders have caps of 1 Mbit/s. The ID now has 2 bytes, taken
from other fields, so one restart in 65,536 keeps it.

**Test.** `HolderMonitorTest.ReplayedProbesDoNotDisplace*` and `ProbesReplayedInAPeersNameDoNotDisplaceItsChallenge`.
