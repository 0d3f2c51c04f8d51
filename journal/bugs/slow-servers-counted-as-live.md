# A slow server stopped the stream, where a dead one did not

Found by independent tests of the pool: `two_lagging_seeders_block_publication`, `inbound_cut_of_two_seeders_stalls_publication`,
`slow_publisher_uplink_stops_stream_without_takeover`, `fed_seeder_without_peers_stops_stream` and `isolated_seeder_reports_healthy`.
`/health` was ok throughout.

**Cause.** The quorum, the feeds, the takeover and the health all followed heartbeats, which a slow link still carries.

**Fix.** They follow acknowledgements; docs/replication.md has the rules. A seeder that hears neither a publisher nor a peer
with segments is unhealthy, and `status` compares the seeders' newest segments. All five scripts pass.

| what failed | remedy |
| --- | --- |
| Distant seeders that had just registered counted as lagging. | They have 1 s more. |
| A standby took over from a pool that copied slowly from two fed seeders. | A segment that all fed seeders hold first causes other feeds. |
| Replacing the last fed seeder every second stopped a stream on a link of twice its rate. | It has 5 s. |
| Yielding while replacing the feed cost five skips in the fourth script. | The publisher yields only if its replacement fails too. |
| It still yielded while the new fed seeder caught up, at three skips in 4 of 12 runs. Tolerating any backlog that grew slowly hid a slow uplink. | The timeout doubles for 10 s after a replacement. |

**Cost.** While seeders lag, a segment may have three or four holders, which tolerates fewer liars. The simulator's checker
allows that only after a commit has waited 750 ms. If no publisher can commit, there are two takeovers before the backoff applies.

**Open.** A seeder with no path to the publisher cannot be told from a failed one, so waiting for it would stop the stream
whenever two of six fail. A quorum that is too small is still the first violation in seed 14 of 100 of `--ranges repeated`, and in
seed 8200256 of 400 hostile ones. In the one traced case, seed 50 of `repeated`, eight of nine seeders had no direct path to the
publisher, and four restarted every 4 s. `SlowNodeTest.KnownIssueQuorumCountsSeedersThatAreCutOff` shows the simplest form.

**Tests.** `SlowNodeTest`, `ProgressTest`, `SingleFeedTest`, `SeederTest.TakesNoViewersWithoutAPublisherAndWithoutSegments`.
