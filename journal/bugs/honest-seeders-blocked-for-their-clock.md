# Viewers blocked honest seeders for a false clock

**Found by** independent tests of the pool and the browser: `viewer_blocks_every_seeder_after_frozen_clock`,
`takeover_during_uplink_queueing_blocks_seeders` and `browser_blocks_honest_seeders_after_clock_steps`. Viewers played nothing for
10 minutes beside a healthy pool.

**Cause.** One fresh upper bound was compared with the median of stale or loose ones, and the block held even without any other sender.

**Fix.** Readings are intervals, and only disjoint ones contradict each other. A sender is an outlier once most readings taken 3 s
after its first contradiction still oppose it. It is then avoided like a corrupting one, so it remains a last resort, and it has no
vote until it agrees again. Bounds over 2.5 s old yield to two or more newer ones that contradict them.

**What failed.** With the 3 s alone, a liar kept 1,273 packets in one period of `PersistentLieTest`, above the limit of 1,212. A
sender's share now falls at its first contradiction.

**Cost.** A liar stays a sender for 3 s longer. As the only sender, it sets the clock after 50 s.

**Tests.** `ClockEstimatorTest`.
