# A WebSocket viewer on the worst link fetched nearly everything twice

Found with `bench/websocket_links.py --cases 10%`: 2.05 to 2.12 wire bytes per media byte, where 0.4.0 has 1.40. On cores near saturation it was 2.25, and 31% of the segments were skipped.

**Cause.** Near its deadline, a job got one or two copies after 0.4 of the mean delay. On this link every job is near its deadline, and most take longer than that. In 0.4.0, seeders took the wait behind a lost request for
their own backlog, and viewers add a reported backlog to the wait. That error was removed, which probably exposed this one; the model never had it, and shows 2.0 too. The commit was not bisected.

**Fix.** A job waits at least 1.2 times the mean delay. A silent connection is still noticed by its stall time.

| least wait, in mean delays | kernel: wire bytes | kernel: skipped, with late starts | model: wire bytes | model at 8 Mbit/s: skipped of 640 |
| --- | --- | --- | --- | --- |
| 0.4 | 2.05 to 2.12 | 12 of 485, 6 of 555, 19 and 9 of 1,674 | 2.12 | 346 |
| 0.8 | 1.65 | 16 of 788 | 1.73 | 2 |
| 0.8, and never two copies | 1.42 | 16 of 786 | 1.46 | 1 |
| **1.2** | **1.41 to 1.42** | 10 of 776, 12 of 1,674, 19 of 1,675 | 1.52 | 2 |
| 1.2, and never two copies | | | 1.35 | 3, and 4 at 20 Mbit/s |

The skips are 1.0% before and after, so a third of the seeders' bytes for such a viewer bought nothing that these runs can show. At 8 Mbit/s on the kernel's TCP, where the copies filled the link,
one run each skipped 188 of 398 before and 17 after.

**Tests.** `ReliableTransportTest.WorstLinkCopiesAMinorityOfTheJobs`, and `CopiesDoNotFillANarrowWorstLink`, which was an expected failure.
