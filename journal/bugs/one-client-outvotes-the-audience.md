# One client's reports outvoted the audience

Found by reading the threat model against the promises. With a quarter of a seeder's connections, one client halved its capacity. With a sixth, it flagged the seeder as corrupt for 10 minutes.

**Cause.** Reports of loss and of corruption counted once for each connection.

**Fix.** They count for each client, which is a token at an address, or a token with a viewer limit at any address. A client has four loss reports in an interval and one report of corruption
in a window. Counting tokens alone would silence an audience that shares one, and addresses alone one behind a carrier's NAT.

My first version applied that always. It failed the existing test, whose viewers share a token and an address, as those of `load` do. So the loss reports are limited only among four or more clients,
and the corruption flag of a seeder's only client lasts until another arrives.

**Cost.** One hash lookup for each connection and second. An audience with one token and one address has four votes once three other clients use its seeder.

**Open.** A token without a viewer limit at many addresses looks like an audience. Two lying peers can still supply the three samples that lower the measured uplink. A majority of peers would stop that, but
the estimator needs three samples to follow a real change quickly, and a pool of three has only two peers.

**Test.** `TokenShareTest.LossReportsOfManyConnectionsOfOneClientDoNotLowerTheCapacity`, `CorruptionReportTest.ManyConnectionsOfOneClientHaveNoEffect` and `FlagOfTheOnlyClientEndsWhenAnotherArrives`.
The open cases are `KnownIssueOneTokenAtManyAddressesFlagsASeeder` and `UplinkEstimatorTest.KnownIssueTwoLyingPeersLowerTheEstimate`.
