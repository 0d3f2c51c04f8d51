# Lost probes paused a restoration

`RestoresFromAHolderWhoseLossyLinkCarriesATenthOfItsCap` failed on seed 2, by 5 ms, after the catalog's messages had grown by a few bytes. That only
changed the draws: 0.4.0 fails 2 of 24 seeds too, and both have a median of 1.88 s for the 2 s limit.

**Cause.** A trace of the holder's bursts had three dips of about 25 ms. After two lost probe trains, a seeder pauses its media for 30 ms so that the next
train finds room in a full queue. A train has four messages, so 5% of random loss at both ends often takes two in succession.

**Fix.** While copies for other seeders wait, the first such pause lasts 5 ms, which makes room on links from 3 Mbit/s. Later ones keep 30 ms.

| simulated, 48 seeds | mean time to three copies | seeds over 2 s |
| --- | --- | --- |
| Before | 1,898 ms | 4 |
| Wrong guesses: twice the range of repeated repairs; a lower repair risk; earlier polls; twice the update rate; all requests twice | 1,887 to 1,897 ms | 3 to 5 |
| The first pause after three lost trains | 1,892 ms | 3 |
| A first pause of 5 ms, always | 1,881 ms | 1 |
| The same only while copies wait (chosen) | 1,893 ms | 2 |
| No pause, which leaves an overloaded link unmeasured | 1,866 ms | 0 |

The short pause for all seeders broke `LostHeartbeatsDoNotLowerTheQuorum`, whose link falls to 0.52 Mbit/s. It also changed the course of
`RestartedStandbyKeepsTheDeadlinesOfARunningStream`, in which a viewer then played a segment 78 ms late. That has no apparent link to the pause, so it is
a lead to another bug, and is not traced.

The chosen gain is within the noise of 48 seeds, so seed 2 passes partly by its new draws. The scenario stays marginal, because its copies alone take about 1.65 s of the link. **Test:** the one above, unchanged.
