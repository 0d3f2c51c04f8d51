# A slow uplink stopped a pool of small seeders

An independent test of the [feed throttle](bug-slow-servers-counted-as-live.md) found it (`slow_uplink_stops_pool_of_small_seeders`).
With 12 seeders of 15 Mbit/s, nothing was published after the only publisher's uplink fell to 12 Mbit/s.

**Cause.** The throttle never applied below a mean cap of four times the stream's rate. It also ended whenever peers needed 400 ms
for the third copy, which is usual for small seeders.

**Fix.** From 1.5 times the stream's rate, it applies after 5 s without a commit. If ending it causes another stall, slow copies do
not end it for 5 minutes.

Skipped segments of 29, in the simulator, with 12 seeders and one seed:

| cap in Mbit/s | uplink of 6 Mbit/s | 12 | 20 | 35 |
| --- | --- | --- | --- | --- |
| 7 | 28 to 28 | 28 to 23 | 28 to 15 | 19 to 6 |
| 10 | 28 to 27 | 28 to 13 | 27 to 6 | 0 to 0 |
| 15 | 28 to 16 | 28 to 9 | 26 to 5 | 17 to 5 |

**What failed.** The 5 s rule alone still skipped 18 of 38, because slow copies kept ending the throttle. Throttling at the first stall
made a congestion of 2.3 s cost up to seven segments per viewer, instead of none. Throttling seeders of 2 Mbit/s gained nothing, and
delayed their recovery.

**Cost.** A congestion of 6 s now starts the throttle just before it ends. Each viewer skips 4 to 5 segments instead of 3 to 4, and
6 to 11 instead of 4 if the seeders' round trip is 150 ms.

**Open.** The high counts in the table, `SlowNodeTest.KnownIssueSlowUplinkStopsAPoolWithCapsNearTheStreamRate`, and
`SlowNodeTest.KnownIssueUplinkForOneCopySkipsMostSegments`, which has caps of 25 Mbit/s and was not traced.

**Test.** `SlowNodeTest.OnlyPublisherFeedsFewerSmallSeedersOverASlowUplink`.
