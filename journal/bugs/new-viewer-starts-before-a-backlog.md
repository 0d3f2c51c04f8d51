# New viewers started just before a skip

Found by `bench/search_scenarios.py --ranges links`, behind seeders' queues of 3 ms. It is reduced, and still open. Figures are simulated, unless stated.

**Cause.** The first bursts overflow, and the rate falls to about the stream's. The viewer omitted each premature segment only
after fetching it, so it never caught up. After 2 s it started anyway, even if it had already given up the next segment.
Its bursts also grew again within a second.

**Fix.** After an overflow, a new viewer drops that backlog, and for 3 s does not start before a segment that it has given up.
A limit of eight packets or more that has just fallen grows only after 5 s.

| 15 starts of 48 lossy viewers | skips |
| --- | --- |
| before | 22 |
| slower growth alone | 25 |
| and no start before an abandoned segment | 9 |
| and the dropped backlog | 0 |
| the last two alone | 6 |
| all three, the last two only after an overflow (kept) | 2 |

Applied to all links, the last two also changed the starts in busy pools, and a test of CPU shortages failed on one seed.

**Result.** Seeds 8430001 to 8430600 skip 22 of 2,319,446 segments (9.5e-6), against 55 before, and break no promise. All 22 are behind queues of 3 or 5 ms.
That ratio is within noise of the aim of 1e-5: an intermediate build skipped 9 of 588,258 on other seeds. With `lab`, on real processes, the two worst of
those scenarios skipped 0 of 8,592, and four earlier ones 0 of 14,802.

**Cost.** Such viewers start up to 0.15 s later at the median. A few need over 5 s, which the figures count as skips.

**Open.** Where the overflows also saturate the pool, the skips fell only from 71 to 58 of about 2,500. A rise of the loss can
still [pass for a shared policer](loss-step-taken-for-a-shared-policer.md). Clearing the loss estimate at each fall of the limit gained nothing.

**Tests.** `LinkChangeTest.NewViewersBehindShortSeederQueuesDoNotStartBeforeABacklog`; open: `KnownIssueTest.NewViewersSkipBehindShortSeederQueues`.
