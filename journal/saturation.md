# Recovery from saturation

Six seeders of 150 to 250 Mbit/s serve 200 viewers with 0 to 10% loss and 20 to 290 ms, for 60 s. From 15.2 s, one is
killed every 7.3 s for 8 s. Utilization is near 90%, with spikes of 0.7 s to between 103 and 138%, depending on the
seed. After a spike the pool stayed saturated for tens of seconds, which violated `recovery`. All figures are simulated.

## Cause

I expected traffic above the grants to crowd out the rest. A trace of each seeder showed the opposite: while the queues
grew from 100 to 700 ms, almost all traffic was within its grant. The backlog sustained itself in three ways.

1. Viewers timed out on jobs that were only queued, and requested them again. That took 5% of the capacity.
2. A burst took all due jobs of a connection, so a queue of 600 ms meant 600 ms of silence, which looks like a failure.
3. Each repair round waited in the same queue, and viewers planned for rounds that long.

## Options

| key | change |
| --- | --- |
| wait | An acknowledged job at a seeder above 85% does not time out while that seeder is heard every 300 ms plus the margin |
| split | A burst takes only the jobs within 100 ms of its most urgent one |
| repair | Jobs of up to 8 packets that are due on arrival go first within their priority class |
| round N | A repair round is planned as the round trip plus at most N ms |
| cancel | A job that times out is canceled at once, not with the next request |
| no loss | Lateness at a seeder above 85% does not count as loss |
| ratio | `request_ratio` does not grow while all senders are above 85% |

Sums over seeds 68 and 1 to 7, of 89,900 viewer-segments. Here "round" also hid the lateness from the circuit breaker.

| changes | violations | skips |
| --- | --- | --- |
| none | 538 | 9,360 |
| wait | 300 | 5,467 |
| split | 664 | 10,886 |
| split, repair | 890 | 14,248 |
| round 80 | 670 | 16,088 |
| cancel | 296 | 6,315 |
| repair copies counted for rounds of the round trip plus 50 ms | 499 | 7,954 |
| one repair copy while late | 498 | 8,107 |
| wait, split | 203 | 4,771 |
| wait, split, no loss, cancel | 251 | 5,131 |
| wait, split, repair | 148 | 3,857 |
| wait, split, repair, no loss | 138 | 4,131 |
| that, cancel, and copies counted for short rounds | 179 | 3,969 |
| wait, split, repair, round 80 | 59 | 3,505 |
| that, no loss | 65 | 4,658 |
| that, ratio, and no lateness at all in the breaker | 121 | 6,298 |
| wait, split, round 80, no loss, ratio, strict deadline order | 289 | 11,125 |
| wait, split, repair, no loss, cancel, round 150 | 93 | 4,400 |
| the same with round 80 | 48 | 3,870 |
| that, ratio | 62 | 4,956 |
| wait 600 ms, split, repair, no loss, cancel, round 80 | 85 | 4,571 |
| that, with one repair round reserved instead of two | 116 | 5,099 |
| wait 600 ms, split, repair, no loss, cancel | 178 | 4,925 |
| wait 600 ms, no loss, cancel | 210 | 4,916 |

"Split", "repair" and "round" do harm without "wait". The next sets are variations on harder seeds.

| seeds 68, 2, 3, 4, 7, 8, 9, 10: wait, split, repair, round 80 | violations | skips |
| --- | --- | --- |
| unchanged | 76 | 6,729 |
| the breaker sees the real lateness | 44 | 3,378 |
| no "round", and no lateness in the breaker | 227 | 9,918 |
| round 40 | 63 | 6,489 |
| cancel | 64 | 5,783 |
| repairs of up to 16 packets | 85 | 7,147 |
| wait 150 ms | 74 | 6,240 |
| three repair rounds reserved | 66 | 6,101 |
| first transmissions up to 2, or 1.15, times a partial grant | 68, 67 | 7,142, 5,815 |
| at most two repair copies while late | 76 | 6,729 |
| an urgency horizon of 500 ms | 90 | 6,959 |

| seeds 68, 1 to 5, 7, 9: wait, split, repair, round 60, real lateness in the breaker | violations | skips |
| --- | --- | --- |
| unchanged | 51 | 3,279 |
| cancel | 38 | 3,024 |
| cancel, without "wait" | 273 | 7,677 |
| **cancel, three repair rounds reserved (kept)** | 33 | 2,986 |
| kept, and 1.15 times a partial grant | 40 | 2,819 |
| kept, ratio | 40 | 2,961 |
| kept, no loss, and no token rate for a lossy full seeder | 35 | 3,115 |
| kept, and a committed bucket of 2 s | 43 | 2,724 |
| kept, round 25 | 42 | 3,257 |
| kept, and no lower class for traffic above the grant | 25 | 3,657 |
| kept, and repairs overdraw the committed bucket by 0, 150 or 500 ms | 34, 27, 41 | 2,698, 2,306, 2,657 |

Without the lower class, a greedy client could take a compliant one's grant. The overdraft was within the noise.

## Result

In the final version, "split" applies only to a connection whose jobs are over 100 ms late, and repairs keep their
deadline order among themselves. Seeds 11 to 26 were not used for any choice.

| seeds | violations | skips | overhead |
| --- | --- | --- | --- |
| 68, 1 to 7 | 489 to 41 | 9,304 to 2,117 | 21.8 to 13.2% |
| 11 to 26 | 518 to 57 | 15,078 to 5,464 | 20.4 to 13.6% |

With six equal caps of 200 Mbit/s, duplicates fell from 4.5 to 0.4%, and skips from 747 to 1 of 8,241. The cost is a
later failover at full seeders: in `low_delay_failover` at a scale of 0.2, the 99th percentile of reassignment rose from
455 to 512 ms beyond the round trip, with no skip before or after.

**Not solved.** 8 of the 24 seeds still violate `recovery`, against 18 before. All 8 have spikes above 110%, and six of
them above 117%. I suspect the viewers that are left with partial grants, whose excess waits in the lowest class.
Reserving more, and a faster discovery of restarted seeders, are untried.

## Two more attempts

Traces of the viewers that still skip show a circuit breaker that holds for 8 s after their grants are whole again, and
a grant given up at a late seeder. On the same 24 seeds, with 98 violations and 7,581 skips before:

| change | violations | skips |
| --- | --- | --- |
| Clear the breaker when the last partial grant becomes whole | 90 | 7,555 |
| The same, and keep the grant of a late seeder above 85% | 112 | 7,602 |

Neither is kept. Seeders that are 91% committed show bursts 600 ms late in these traces, so their real load exceeds their
grants. The refill of the restarted seeder, which has priority, is the next suspect.

Single constants, on those seeds after the later changes to replication (108 violations, 7,695 skips):

| change | violations | skips |
| --- | --- | --- |
| Playing viewers fill a seeder to 93%, not 96% | 85 | 7,634 |
| To 97.5% | 147 | 9,350 |
| Lateness does not trip the circuit breaker | 236 | 14,915 |
| The breaker always recovers by 50% a step | 105 | 7,954 |
| First transmissions within 1.1 times a partial grant, not 1.4 | 91 | 6,219 |
| Repeated requests raise the reserved rate by at most 10%, not 40% | 108 | 7,793 |

None removes the violations, so none is kept.

## The problem was wider

One scenario had hidden how general the failure was. I generated 64 more: 5 to 24 seeders at 82 to 90% after the fault,
with single failures, overlapping restarts, short outages of a quarter of the pool, and outages of 30 to 60% of it for 2
to 9 s. With 16 seeds of `near_saturation`, 40 of the 80 broke `recovery`, with 4,345 violations and 28,863 skips.
Tuning constants could not have helped. Traces of seeders and viewers after a 4 s outage of half the pool showed that an
overload left false measurements behind, and that these lasted for up to 20 s:

- Viewers took a seeder's queue for a failure or for loss. They repeated its jobs, left it, and tripped the circuit breaker.
- Repeated requests raised their reservations, so seeders were 92% committed while they sent 68%.
- Reports of that loss lowered the seeders' baselines below 0. A later loss of 0 then started a capacity trial.
- A seeder that continued after a pause renewed the grants of viewers that had left, from the requests in its socket.
- A Welcome showed only the rate for new viewers, so the reserve between 90 and 96% was invisible to those it was for.

## The seeder reports its queue

A Status now carries the client's backlog and a saturation flag, and a waiting viewer gets notices. The viewer plans
with a rate that falls from 1.25 times its grant to the grant as the backlog grows. Cumulative, on those 80 runs:

| change | violations | skips |
| --- | --- | --- |
| none | 4,345 | 28,863 |
| plan within the grant at a full seeder; no breaker or loss for its lateness | 3,001 | 16,896 |
| one queue for all viewers, and more of the spare capacity each | 2,246 | 11,945 |
| the reserve in a Welcome; three probes at a time; no stale grants after a pause | 1,932 | 11,406 |
| priority for a restarted seeder's newest segments; no negative baseline | 1,141 | 9,030 |
| notices; the next segment starts when the unsent work ends, not when the plan does | 1,391 | 9,135 |
| the checker no longer counts a seeder as live before it restarts | 988 | 9,135 |
| queued jobs count as unsent; grants are kept until replaced; three rounds in an overload | 67 | 5,986 |
| a saturation flag; lateness samples capped at full seeders | 41 | 5,385 |

Each of these removed from the version with 67 violations: three rounds in an overload, 450; notices, 344; keeping
grants, 233; waiting when all senders are saturated, 106; early fetch at a low rate, 82.

The later steps used the 27 hardest of 900 generated runs and four seeds of `near_saturation`. A change of about 15
violations on that set is noise, so I also judged by skips.

| change | violations | skips |
| --- | --- | --- |
| start, on 24 of the 27 | 136 | 5,910 |
| a suspected sender counts in the rate; less work for a longer backlog | 96 | 5,960 |
| jobs move from the tail of a queue, not from its head | 62 | 5,470 |
| changed rates are sent at once; the spare capacity of a committed seeder is used; all 27 | 66 | 5,021 |
| no voluntary change of sender during a failover | 25 and 53 | 4,983 and 5,080 |
| no margin in a saturated pool; excess is charged only under saturation | 20 | 4,734 |
| after a failed segment, two rounds; copies and notices scale with the stream | 13 | 4,467 |

### What failed

| attempt | result |
| --- | --- |
| A factor that falls below 1 with the backlog | 1,391 to 2,406 violations, and metastable at 88%. Counting the queued jobs as unsent work drains a queue without oscillation. |
| Move jobs between saturated seeders, from the head | 36 to 93. They were sent twice: duplicates were 12% of the traffic just when a seeder returned. |
| Be strict only for segments ingested during the shortage | 238 against 265, with 15% more skips |
| Token grants at full seeders, to use their real spare capacity | 79 to 120, and 29% more skips. They filled the eight sender slots. |
| Add the new sender before retiring the old one | 50 to 79. Both grants were held just when the pool had none to spare. |
| No catching up at full seeders | no change |
| Three or four rounds after a repeated failure | At 91% after a restart of the whole pool, the last 5% of skips ended. But on another set, violations rose from 180 to between 223 and 316: the extra skips fell on segments that were not exempt. |
| Saturation after 30 ms | At a 2 s live delay every new part saturated a half-idle seeder, and 10 of 35,256 segments were skipped. |

Wrong guesses: that control traffic took the missing capacity (it was 1%), and that a smaller bucket for committed
traffic helped. It seemed to, but a multiplication had truncated its depth to 0, which put all viewers in one queue. A
real bucket of 0.3 s was worse than one of 4 s, by 273 violations to 176.

## When most of the pool fails

With 26 of 30 seeders killed and 60% utilization afterward, three probes every 120 ms took over a second to find the
other four. Twelve at a time for the first second lowered the skips from 25 to 3 of about 23,500, over 16 seeds. Not
opening a sender whose latest probe is unanswered added nothing. With 29 of 30 down for seconds, `recovery` still fails
in about a third of the runs.

## Result on fresh seeds

96 new generated scenarios and 24 new seeds of `near_saturation` had no violation in 56,800 checked failures, and 6,983
skips, all exempt or allowed. On the 256 before them, which I did not tune on but traced, 13 runs still broke `recovery`
midway through this work, and the hardest of those still do. The cost elsewhere: at a 2 s delay on the worst link, 9 skips
of 352,603 against 1, and a reassignment in `mid_segment_death` about 60 ms later at the 99th percentile. I did not isolate
which change caused either.
