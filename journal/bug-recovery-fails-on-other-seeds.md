# Two pinned scenarios break `recovery` with other seeds

Found by running pinned simulator tests on other seeds. The second case is still open, and not traced. Its expected failure
is not strict, because any change of the protocol's timing changes which seeds fail.

| pinned test | failing seeds | symptom | expected failure |
| --- | --- | --- | --- |
| `AllViewersResumeAtTheLiveEdgeAfterALongPause` | 4, of 2 to 7 | One of 840 viewers skips the segment ingested as a 5 s pause of the pool ends. | None: [it is fixed](bug-resumed-viewer-loses-priority.md). |
| `AmpleRateFetchesSegmentsWithFewRepairRounds` | 506, 512 and 555, of 501 to 580 | At a live delay of 2 s, one of 9 viewers skips a segment within 10 s of a sender's failure. | `KnownIssueSeedTest.AmpleRateFromSmallSeeders` |
