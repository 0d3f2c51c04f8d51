# A slightly dishonest seeder kept its traffic, and a corrupting one could get no verdict

Found by the simulated lies and by the audit.

**Withholding** is reduced. Distrust needs an excess loss of 7% for 2 s, and any dip of that noisy figure ended it. It now lasts until
the excess has halved. A seeder that withholds 6 of 64 packets kept these shares of its traffic, in eight simulations with up to 10% of home loss:

| period after the change | before | after |
| --- | --- | --- |
| 5 to 10 s | 14 to 49% | 3 to 21%; three runs over 10% |
| the mean of 10 to 30 s | 10 to 24% | 1 to 8% |

With an eighth withheld, one of 15 runs in three pools reached 11% in one period. Ending the distrust only at 1% gained nothing more.
The cost is that an honest sender regains its share later after a period of loss.

**Rare corruption** has no fix. At 0.01%, a seeder with ten viewers sends 5,000 packets in 5 s, and none is corrupt with a probability of 61%.
It has then behaved exactly as an honest one.

**The missing verdict** is the documented rule that one address cannot cause a verdict. The audit's 15 `load` viewers share an address, and
few of its six others use the relayed seeder. In ten traced runs on real processes, the only one without a verdict was the only
one in which `load` alone got corrupt packets. All of 30 simulations with distinct addresses had a verdict. The audit's
`corruption_verdict` now requires one if two addresses got such packets.

**Tests.** `MarginalLieTest`; open: `KnownIssueTest.SlightlyDishonestSeederKeepsOverATenthOfItsTraffic`.
