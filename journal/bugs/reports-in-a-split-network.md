# Skips were late or false in a split network

**Found by** `bench/search_scenarios.py --ranges split`, in 4 of 200 simulated scenarios.

| symptom | cause | fix |
| --- | --- | --- |
| 27 s were reported at the end | The new list of stream ends took the other side's timeline for another stream. | A timeline that began before the end, and whose commits do not name it, is a copy. Only media near an end supersedes it. |
| A cut-off viewer reported a segment 3 s late | It dropped the number for a new epoch that had only media which it had played. | Such an epoch replaces nothing. |
| 5 ms were reported between consecutive bytes | A feed that took over from another encoder's shifted its positions. | The digest of the continued segment decides, within 80 ms. |
| Reports waited for a new epoch that was behind the old one | The old numbers were dropped, and with them the knowledge of their media. | The viewer keeps the highest position of any epoch, and reports up to it under the new epoch's next number, 700 ms after each deadline (`LaggingSideOfASplitDoesNotDelayReports`). |
| A viewer that resumed reported 85 ms late (seed 118) | It heard of the higher epoch first. The lower one's numbers then came before those, and the 700 ms began again. | The wait counts from the first number that the viewer learned (`LowerSideOfASplitDoesNotRestartTheWaitForRecords`). |

**Still open.** A reduced form of seed 118 reports 16 ms too late. The viewer resumes, drops an old epoch's last number for a new
epoch that is behind it, and waits 700 ms from the next number that it hears of. Counting that wait from the newest descriptor of
any epoch changed nothing, and was reverted (`SplitTest.KnownIssueViewerThatResumesBesideARestartedSiteReportsLate`).

**What failed.** A shorter wait for records did not help, and `CpuOverloadTest` then broke `recovery`.

**Tests.** `TwoStreamTest.OtherSideOfASplitIsNoNextStream`, `GapReportTest`.
