# A faulty stream cost the viewers of other streams

Found by an independent test of the limits. When an unwatched stream rose from 1.15 to 8.6 Mbit/s, the 130 viewers of another skipped 110 to 361 segments.
After a threefold rise of a watched stream, the loss of two of eight seeders cost the other stream's viewers up to 110.

**Cause.** The excess only limited the growth of that stream's viewers' grants. Its copies still preceded all viewers, its viewers' bursts had the usual priority, and its grants were never taken back.

**Fix.** One rule, `StreamTable::must_yield`, applies to all clients of a stream above its admitted rate while another has media. Their bursts come after those of the other streams, except for restorations,
and do not make the seeder report saturation to the others. Their grants count as free for the others' playing viewers and seeders, which take them at once, the latest viewer's first.
A stream that is alone in its pool no longer yields: the empty default stream had counted as a second one.

**Wrong guess.** I first required the other stream to be live. At its end, the faulty stream's earlier viewers then shed its viewers during their last segments.

**Cost.** The faulty stream's copies lag in a full pool. In two simulated runs of 40 s, one of its segments each was published with four holders instead of five.
The lag is probably not the cause: in seed 1 that is the first segment, at 1.2 s, and the bitrate rises at 16 s. The scenario without the rise has no violation in 12 seeds. It was never traced. That seed has had no violation since granted copies stopped yielding, and the test now checks all promises.

**Tests.** `CopiesOfAFaultyStreamCostViewersOfAnotherNothing` and `FaultyStreamYieldsTheCapacityForAFailover`, which were expected failures. Both cases cost no skip on real processes.

## The fix starved sound streams

An independent test found that a stream which opens with 15 s at 40% of its later bitrate also yields. Its four viewers, all within their grants, skipped 17 to 27 of 31 segments
when 70 viewers joined another stream, and 2 or 3 after a stall of 1 s. All of its bursts ranked below the other streams' excess and new sessions.

Now only traffic above a client's rate yields. Within it, the stream's viewers and copies share `kViewerClass`, so the copies do not outrank granted viewers. The grants protect the other streams,
whose playing viewers take them back. A session under 4 s old no longer does; that change comes from reading the code, and has no test or measured gain of its own.

| class of the stream's traffic within its rates | skips of the four viewers, simulated |
| --- | --- |
| After all other traffic (before) | 44 of 180 |
| Between the other viewers' grants and their excess | 47 of 180, probably because new viewers have grants too |
| Viewers with the other viewers, copies just after them | 0, but it needs another class |
| Both with the other viewers (kept) | 0 |

`NewViewersCostAStreamAboveItsAdmittedRateNoSkip` shows it. On real processes, the crowd, the stall and both cases above cost the protected viewers no skip.
