# Viewers could use up the priority of restoration

A review of the code suspected it, and a unit test confirmed it: after viewers had marked their jobs as required copies for 4 s,
a seeder that restored holders got 14% of a saturated link.

**Cause.** Only seeders benefit from that budget, but any client was charged to it.

**Fix.** Only seeders are charged.

**Test.** `ServerReplicationTest.ViewersCannotUseUpThePriorityOfRestoration`.
