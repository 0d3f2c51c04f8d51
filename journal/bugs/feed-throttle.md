# The feed throttle caused the stalls that it answered

An independent test of the remedy for [slow servers](slow-servers-counted-as-live.md) found these. Version 0.2.0 passes all but the third.

| script | cause | fix |
| --- | --- | --- |
| `feed_throttle_outlasts_uplink_congestion` | With under three feeds, each commit needed a hop between distant peers. That counted as a stall, and replaced the fed seeders. | A slow hop ends the throttle. A seeder loses its feed in a stall only if another can replace it. |
| `feed_throttle_starves_small_seeders` | It also applied to seeders that cannot copy the stream. | It does not. |
| `slow_publishers_keep_alternating` | A publisher yielded when its own probe for more feeds failed. | After a stall that no standby ended, it yields only to one of 5 s. Exempting stalls under the throttle did not help: its steps had already passed the pool's size. |

A [measurement of the uplink](slow-uplink-stops-small-seeders.md) has since replaced the throttle.

**Cost.** For 5 minutes after such a stall, a takeover from that publisher for a slow link takes 5 s longer. Its probes still delay
commits by up to 2.3 s, and the two takeovers at the start cost up to four segments.

**The checker.** It permitted three holders after any slow commit. It now subtracts only the running seeders that were late.

**Tests.** `SlowNodeTest.CongestionThatHasEndedLeavesNoLateCommits`, `SlowNodeTest.SlowPublishersDoNotYieldForTheirOwnProbes`.
