# Skips were late or false in a split network

**Found by** `bench/search_scenarios.py --ranges split`, in 4 of 200 simulated scenarios.

| symptom | cause | fix |
| --- | --- | --- |
| 27 s were reported at the end | The new list of stream ends took the other side's timeline for another stream. | A timeline that began before the end, and whose commits do not name it, is a copy. Only media near an end supersedes it. |
| A cut-off viewer reported a segment 3 s late | It dropped the number for a new epoch that had only media which it had played. | Such an epoch replaces nothing. |
| 5 ms were reported between consecutive bytes | A feed that took over from another encoder's shifted its positions. | The digest of the continued segment decides, within 80 ms. |

**Still open.** If the new epoch has unplayed media but is behind the old one, the old numbers are dropped, because events must
increase. Their media is reported once the new epoch reaches it, as `KnownIssueLaggingSideOfASplitDelaysReports` shows. Of 400 scenarios,
seeds 83, 99 and 309 still report up to 1.1 s too late; only the first was traced.

**What failed.** A shorter wait for records did not help, and `CpuOverloadTest` then broke `recovery`.

**Tests.** `TwoStreamTest.OtherSideOfASplitIsNoNextStream`, `GapReportTest`.
