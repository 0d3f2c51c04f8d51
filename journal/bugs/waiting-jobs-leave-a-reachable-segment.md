# Viewers canceled the jobs for a segment that could still arrive

Found by an independent test of the [late publisher's fix](late-publisher.md), which caused it (`backlog_jobs_abandon_reachable_segment`).
The publisher returned 0.65 s before a deadline, and viewers with 300 ms and no loss skipped that segment in 12 of 12 deliveries.

**Cause.** The first guess was too low an estimate of the burst's rate, but using the link's rate recovered only 6 of 32 such skips in the simulator.
Most came from a false loss. A job for the end of the last part before the outage waited at its sender for the next part. When the viewer repeated
it there, the packets were credited to the waiting job, and the repetition counted as lost. Those 12 packets raised the loss estimate from 0.1 to 1.3%,
so the viewer reserved a repair round and moved its jobs to the next segment a round trip early.

**Fix.** Packets that were credited to a waiting job are no losses of its repetition, which recovers 26 of the 32. A transfer of up to 200 ms no
longer counts against a segment, since a failed attempt hardly delays the next. That recovers the other 6. On real processes, two runs skipped 0 of 12.
Small senders, which split their bursts, are excluded: after a long congestion of the publisher, it cost their viewer 3 to 7 more skips on three
of six seeds. The table was measured without that exclusion.

Skips in 180 simulated partitions, with 12 viewers, 0 to 10% loss and 5 to 65% utilization:

| version | skips |
| --- | --- |
| Before | 3,029 |
| Without the false loss | 2,991 |
| Both changes | 2,974 |
| Not kept: jobs never move on | 3,160 |
| Not kept: the transfer is estimated at the link's rate | 3,097 |

**Test.** `LatePublisherTest.JobsKeepWaitingForAReachableSegmentOnALosslessLink`.
