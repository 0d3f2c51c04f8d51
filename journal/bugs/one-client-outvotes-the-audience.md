# One client's reports outvoted the audience

Found by reading the threat model against the promises. With a quarter of a seeder's connections, one client halved its capacity. With a sixth, it flagged the seeder as corrupt for 10 minutes.

**Cause.** Reports of loss and of corruption counted once for each connection.

**Fix.** They count for each client, which is a token at an address, or a token with a viewer limit at any address. A client has four loss reports in an interval and one report of corruption
in a window. Counting tokens alone would silence an audience that shares one, and addresses alone one behind a carrier's NAT.

My first version applied that always. It failed the existing test, whose viewers share a token and an address, as those of `load` do. So the loss reports are limited only among four or more clients,
and the corruption flag of a seeder's only client lasts until another arrives.

**Cost.** One hash lookup for each connection and second. An audience with one token and one address has four votes once three other clients use its seeder.

**Lying peers.** Two peers could supply in turn the three samples that lower the measured uplink. A lower estimate now needs samples near it from three different peers, or from all that supplied the last 12.
Excluding the last two peers from the next train was rejected, because it stops the measurement while only two answer. With three peers, a real fall takes one more sample on average.

**Open.** A token without a viewer limit at many addresses looks like an audience: `load` and an operator's shared link send just that. Three lying peers still decide. A majority of up to 127 peers would take 64 samples, while the link drops media.

**Test.** `TokenShareTest.LossReportsOfManyConnectionsOfOneClientDoNotLowerTheCapacity`, `CorruptionReportTest.ManyConnectionsOfOneClientHaveNoEffect` and `FlagOfTheOnlyClientEndsWhenAnotherArrives`.
`UplinkEstimatorTest.ThreePeersLowerTheEstimateAndTwoLyingOnesDoNot` covers the peers. The open cases are `KnownIssueOneTokenAtManyAddressesFlagsASeeder` and `UplinkEstimatorTest.KnownIssueThreeLyingPeersLowerTheEstimate`.
