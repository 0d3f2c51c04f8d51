# A standby lost the start of its feed while it waited for the primary

Found by an independent test of the fixes (`standby_loses_feed_while_primary_waits`). The primary was killed late in its wait
for viewers, who then lacked the first 2 s.

**Cause.** [The standby's wait](standby-precedes-the-primary.md) can last 5.3 s, and live input was skipped after 3 s.

**What failed.** The first fix moved the deadlines by the whole wait, and only if the input was over 3 s old. The next independent
test found both halves wrong. A viewer with a 2 s delay skipped the first segment (`standby_wait_skips_first_segment`), and
a feed that had begun long before the seeders was played 5.76 s after its ingest (`standby_wait_delays_live_feed`).

**Fix.** The wait takes no time from the viewers: the first segment's deadline moves by as long as the finished segment has
waited, for every kind of input, and the backlog is published at 1.5 times real time. If that segment had expired before the
wait, there is no start to preserve, and no deadline moves.

**Cost.** A standby without a primary begins about 1 s late if its input starts with it, and up to 5.3 s late otherwise. It catches up
within three times that much media. No rule avoids both that and the skip: a first byte that waits 2 s cannot be played within 2 s,
and the publisher does not know its viewers' delays.

**Tests.** `SuccessionTest.StandbyPublishesAllInputThatWaitedForAFailedPrimary`, `WaitForAnAbsentPrimaryCostsNoSegmentAtAShortLiveDelay`
and `WaitForAnAbsentPrimaryDoesNotDelayAFeedWhoseStartHasExpired`.

Live input [no longer gets later deadlines](backlog-played-after-its-deadline.md), which replaced the first two of these tests.
