# A lost request waited for an outdated backlog

Found when a change of the viewers' start made `BacklogOfAPauseDrainsOnLossyLinks` fail: one of 580 viewers broke `recovery` after a stall of a busy pool.

**Cause.** Its request for 105 packets went unanswered, 1.6 s before their deadline. That sender had last reported a backlog of 1.6 s,
so the request was never repeated, and its jobs moved with only 0.3 s left.

**Fix.** An unacknowledged request is repeated at the latest three rounds before the deadline. That run then passed (simulated).

**Cost.** At most one more request for such a job. In 13 simulated CPU shortages, the skips changed by under 2%.

**Test.** `LossRunTest.UnansweredRequestIsRepeatedBeforeItsLastRounds`.
