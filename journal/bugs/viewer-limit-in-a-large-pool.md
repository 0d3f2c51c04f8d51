# Viewer limits converged slowly in a large pool

Recorded with [the design](../tokens.md#viewer-limit): among 3,000 simulated seeders, a limit of 2 still left 4 or 5 viewers after a minute.

**Cause.** A seeder knows 128 members, so two seeders seldom select the same counter, and the last excess viewer needs three viewers at one.

**Fix.** From 128 members on, a seeder reports to the eight members of the highest ranks. The table gives the probability that three viewers with four senders each meet in one period of 8 s, from 1,500 trials of a model of the selection:

| seeders | one counter | eight |
| --- | --- | --- |
| 1,000 | 23% | 97% |
| 3,000 | 4% | 40% |
| 8,000 | 0.3% | 8% |

The real reporter reached 31 of 100 tokens among 3,000 members in its unit test, and 4 before the change. The simulation of a whole pool was not repeated.
Letting a counter forward to its own best member was rejected by calculation: about the first 23 of 3,000 ranks know no better one. One member that all seeders know would have to count the whole audience.

**Cost.** About 120 bytes a second for each connection of a limited token, and eight times the counters' entries, only in such pools.

**Open.** The count of counters would have to grow with the square of the pool.

**Tests.** `ViewerReporterTest.OverAQuarterOfTheTokensOfAPoolOf3000AreCountedInOnePeriod` and `KnownIssueSeedersOfAVeryLargePoolReportToDifferentCounters`.
