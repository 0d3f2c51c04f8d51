# Fading links, and starting on slow ones

Figures are simulated unless stated: 4 Mbit/s, a 4 s delay, 50 ms, a 750 kB queue, and windows of 110 s (`bench/replay_traces.py --max-windows 3`).

## Traces and the split

The traces are public and not in the repository: `traces/*LTE*.down` of ravinet/mahimahi (f1346c3), `Lumous5G/{4G,5G}` of SIGCOMM21-5G/artifact
(35aaf28), and `bw_example.txt` of SpaceNetLab/LeoCC (69df640). The split was fixed before any result: within each set, sorted by name, even indexes
are for development and odd ones are held out, as is the one Starlink trace. The development figures below count the LTE traces three times and add four
windows of generated fades. There, the ideal receiver skips 729 segments and the in-order receiver 1,110.

## Problem

A deep queue turns a fade into delay, and every mechanism read delay as something else.

- Jobs timed out while their packets waited. The duplicates queued behind them, so the link carried less the more it was needed.
- Polls that had waited raised the round trip to 1 or 2 s, so a recovered link seemed to have no round left.
- The capacity was a median of 32 bursts, about 1 s late in both directions, and blind to stalls within a burst.
- Different rates at different moments passed for bottlenecks of single paths. That reset the model and replaced the senders.
- When no segment fitted the present rate, the link idled, and the circuit breaker kept the rate low after the fade.

## Steps

Each row includes those above it. Differences under about 15 are noise.

| step | skips | where the ideal has none |
| --- | --- | --- |
| Before | 1,522 | 144 |
| A job is lost only once overtaken; a window of 150 ms; no circuit breaker; no idle link; the median restarts after four outliers | 1,226 | 49 |
| Lost: the drain rate replaces the median, with the window measured at the pacing rate | 1,464 | 50 |
| The window at the drain rate | 1,255 | 42 |
| A window of 70 ms | 1,121 | 39 |
| A suspected sender keeps the jobs that may be queued; no requests behind packets without a job; no trials of other senders | 1,056 | 31 |
| The rate falls with the first packet after a stall; a job may enter 250 ms late; no eviction while the answer may be queued | 1,043 | 32 |

The last row hardly shows on these traces, but a generated outage with a slow return went from 31 skips of 550 to 3.

I expected the estimator to matter most. The window did: what is queued cannot be recalled, so the queue's length is the delay of every decision.

| tried on top, and dropped | skips |
| --- | --- |
| A window of 35 ms | 1,212 |
| Canceling the jobs of a segment that is given up | 1,100 |
| A pacing floor of 0.3 times the stream's rate, not 1 | 1,080 |
| No suspicion of senders for 1.5 s | 1,074 |
| No standing jobs | 1,069 |
| No phase and no wait for a full burst | 1,052, from 1,056 |
| Holding overdue jobs on every clean link, before any queue is seen | 1,036, from 1,045; each failover would take a round trip more |
| Restarting job timeouts at each arrival on every link | 1,057, from 1,066; it changes every steady link |
| Ignoring long round trips of suspected senders on every link | Not measured alone; it also hides an overloaded seeder's queue |

## Whose queue

A window on queueing delay starves beside TCP, so it applies only if the queue is the viewer's own. Other flows' packets keep two bursts apart, and the viewer's own
leave back to back. The first rule also accepted a gap under a quarter of the bursts' spacing. No test noticed, but on 6 Mbit/s beside one TCP flow with a queue of
0.3 to 1 s, skips rose from 122 to 392 of about 3,500. A gap of at most three packets gave 213. I blamed the rest on the circuit breaker's removal, but that alone gives 118. The new selection had
planned with the base round trip, although other flows' queue adds a second: with the real one, and a gap of two packets, it is **141, still above 122**. Beside two flows on 12 to 30 Mbit/s,
skips fell from 164 to 125, and beside 16 flows from 865 to 839.
Doubling the weight of contrary evidence gave 188 instead of 213, but cost 11 skips where the ideal has none.

Four other cases passed for a buffering link, each found by an existing test: slow paths with their own queues (their bursts interleave), a paused viewer (the wait is
in its socket), senders that split bursts, and a short queue that `set_link` slows down (it drops).

## The start on a slow link

A new viewer omitted each segment behind which it could not catch up. On a link slower than the stream that is every segment that it does not request during its ingest, and some viewers never
met one. A 500 kbit/s stream at a 2 s delay never got a single request, even at 2 Mbit/s, so the link was never measured. With keyframes further apart,
viewers also completed segments that they could not decode. Now a slow link has the same rule for new and playing viewers, that rule follows keyframes, and a new viewer's caution expires.

| 12 viewers each | played, before | after | longest start, before | after |
| --- | --- | --- | --- | --- |
| 3 Mbit/s, which carries 70% | 66% | 69% | 45 s | 5 s |
| The same, keyframes every 2 s | 32% | 69% | 45 s | 5 s |
| 2 Mbit/s, a 10 s delay | 8% | 44% | 49 s | 6 s |
| 3 Mbit/s, a 2 s delay | 15% | 48% | 31 s | 7 s |
| 3 Mbit/s, 3% loss, 150 ms, 10 ms of jitter | 64% | **60%** | 7 s | 9 s |
| 3 Mbit/s, a policer | 61% | 61% | 8 s | 6 s |
| 500 kbit/s on 2 Mbit/s, 10% loss, 300 ms, a 2 s delay | 0 | 75% | never | 6 s |

At 1.5 Mbit/s, one viewer in twelve can still take over 40 s. Bursts measure 1.5, but trains, Statuses and probes leave 1.2, so it begins segments that just fail.
Attempting segments that need up to 1.2 times the rate made that worse (7% played, from 17%). At 0.8 Mbit/s the 500 kbit/s stream cannot start with parts of 64 packets: its
one part is complete after 1 s, and takes 0.15 s to arrive and 0.68 s to cross the link, which leaves no time for a repair.

After a limit ended behind a short queue, the backlog was fetched at 5 Mbit/s for 2 s on a link of 30, because trains measure nothing. The burst that ends the limit now
sets the capacity: 995 skips against 1,074 in 18 runs of `PacedLinkTest.LimitsEndWhenTheLinkCarriesTheStreamAgain`.

## What the testbed and the assertions found

- The simulator freed a part 2 s plus `queue_ms` after its last packet reached a link. A trace's outage holds packets for longer, so such a packet now keeps a reference.
- The checker demanded skip reports during a trace's outage of over 20 s. Such an outage now counts as a fault of the viewer does.
- `JobTable`'s assertion found packets that stayed pending after the jobs of a lost request were canceled.
- The split of `FetchState` and the rate controllers' interface gave identical reports in 26 runs: seven scenarios with up to four policies.

## One estimator and one controller

After those steps, the held-out half had 598 skips (822 before them), and two estimators: the drain rate on buffering links, and the median of bursts elsewhere. Behind a short queue,
that median once stayed at 29 Mbit/s for 4 s on a link of 1.5. Now `LinkCapacityEstimator` counts packets per busy time at every queue depth, and `PacingController` replaces
`PacingRate`, `OverflowLimiter` and `LinkRecoveryDetector`. A step of the estimate discards the evidence of the previous capacity, which was the recovery detector's job.

The figures below are for the 137 development windows with a fade, cut to the fade. Each runs with its whole seconds at the ends of segments ("aligned"), and at another phase.
Differences under about 8 are noise.

| | aligned: skips | where the ideal has none | shifted: skips | where the ideal has none |
| --- | --- | --- | --- | --- |
| The ideal receiver | 667 | 0 | 661 | 0 |
| The same, if parts reach the link 30 ms after their ingest | 735 | 8 | 672 | 5 |
| The in-order receiver | 967 | | 964 | |
| Two estimators | 917 | 30 | 883 | 31 |
| One estimator and one controller | 838 | 18 | 793 | 20 |
| Old Statuses count for their own time; no copies of large repairs; no stall of the publisher while its Statuses may be queued | 835 | 19 | 789 | 18 |
| A link that carries the stream attempts every feasible segment | 830 | 17 | 789 | 17 |
| A nearly complete segment may need 1.25 times the rate, not 1.12 (measured with 1.3) | 829 | 17 | 785 | 17 |

[The held-out half](../docs/performance.md#measured-links) has 555 skips aligned and 522 shifted, where half of the in-order receiver's distance is 527 and 528. With the path's delay, the ideal is 504 and 449.

**With aligned traces, 1e-4 where the ideal has none is out of reach of any receiver.** The ideal one gets each byte at the instant of its ingest. An aligned outage of 3 s begins just as a segment
is complete at the publisher, and ends at its deadline. With only the path's delay, the bound is already 8 of about 33,000, or 2.4e-4, and 5 of 34,344 on the held-out half. Shifted, the held-out bound is 0, and Braidcast skips 10.

The three changes of the sixth row each removed waste that a trace of one viewer showed, such as 400 duplicates in the first 100 ms after an outage. I expected far more of them.
What they save is worth a segment only in marginal cases, and most of those are lost anyway.

| tried on top, and dropped | aligned | shifted |
| --- | --- | --- |
| Every link counts as variable, which would cost seeders their batching | 824 | 785 |
| A step at any rate makes a link variable | 835, from 838 | 789, from 793 |
| Jobs wait 50 ms longer at the senders | 841, from 835 | 794, from 794 |
| In order until the first skip, up to 1.5 times the rate | 848, from 838 | 810, from 793 |
| A slow link begins a segment at 0.65 or 0.9 of its rate, not 0.8 | 846, 836 | 795, 794 |
| A window of 70 or 140 ms, not 100 | 844, 836 | 795, 793 |
| Half or twice the estimator's memory | 836, 844 | 792, 785 |
| Pacing at 1.6 times the capacity | 839 | 783 |
| A burst that is slow in itself shows a buffering link before its Status | 830 | 788 |

One regression showed in a test. On 5.8 Mbit/s with a 6 ms queue and busy senders, trains at the floor of 1.2 times the demand lost 8%, which passed for other flows.
Over eight seeds, 15 of 6,224 segments were skipped, against 3 before the redesign, and none with a floor of 1.12. With jitter on 5.65 Mbit/s it is 7, still above the earlier 1.

The named constants of `src/fetch`, without the scheduler for TCP, were 329 in 0.3.0 and 340 with two estimators, and are 338. The aim was fewer than in 0.3.0.
The search and the overflow limit remain as two rules of one controller, because a token bucket shows no capacity.

On steady links the redesign changes nothing measurable. With 150 viewers of `match`, requests per viewer and second were 8.40 before and 8.42 after, bursts 39.6 and 39.7 packets,
and the overhead 12.46% and 12.47%. With all 2,000 it is 13.3% either way. `wifi_outages` has no skip and no stall, and `shared_bottleneck` at most 1.23 TCP shares.

## Short delays on narrow links

At a 2 s delay, on 8.5 Mbit/s with 300 ms, 10% loss in runs of four and a size variation of 0.5, viewers skipped as much without failures as with them. The last round's
copies took 150 to 200 packets of each segment. That delayed the next segment, which then reached its last round with more missing.

| change | skipped | overhead |
| --- | --- | --- |
| None | 435 of 2,193 | 98% |
| Requests half a round trip earlier | 210 of 2,190 | 68% |
| A last round accepts a risk of 3%, not 0.1%, under 2.5 times the stream's rate | 237 of 2,200 | 59% |
| Both, with the lead derived from the variation of sizes | 104 of 2,200 | 43% |
| Dropped, each alone: a last batch of 140 ms; copies in the round before; no wait for a batch; a five times longer memory of the capacity | 360; 445; 528; 435 | |

The earlier requests help because a large segment's parts exist before the times that its mean size predicts. The lower risk first depended on the pacing rate, which is low
for every new viewer, and cost `low_delay_worst_link` 7 skips of 4,321. It depends on the measured capacity.

`recovery` still fails there, and at 3 s on 6 Mbit/s (48 of 2,229, from 63). A segment of 1.5 times the mean needs 85% of the first link and 120% of the second. It leaves
two repair rounds and no room for copies, and one run of losses takes all twelve copies of a request once in 240 times.

## What remains of the known issues

| case | result |
| --- | --- |
| A short partition on a narrow link; skips long after a slowdown behind a shaper; more loss behind short seeder queues; request copies after a longer route; TCP shares in a crowded queue under jitter | Their tests pass. |
| All paths fall to 300 kbit/s | 21 skips among 20 viewers, from 30: 25 if the trial's sender gets most bursts, and 25 if fast periods count again at once. The slow paths' queues take a second to show. |
| A new viewer behind a shaper with a deep queue | One skip among 20 viewers. Its first bursts pass the bucket at 51 Mbit/s, so it requests 1,300 packets for a link of 8. Deferring the start on a buffering link changed nothing. |
| `recovery` on 5.9 Mbit/s with a 5 ms queue, 30 ms of jitter and a size variation of 0.5 | 210 of 2,229, from 216. It skips nearly as much without failures, and none of ten variations brought it under 160. |
| Four TCP shares behind a bucket of seven packets | Each of the two flows gets 0.14 Mbit/s beside the stream, and only about 0.24 without it. Twice that for eight senders is less than the stream. Halving the equation's share gave 3.6, and 133 skips of 720 instead of 2 in three groups. |
| A queue under jitter passes for a route | Not attempted. One test's samples equal those of a route. |
| 500 kbit/s at a 2 s delay on 0.8 Mbit/s; a 256 kbit/s uplink; new viewers behind seeder queues of 3 ms | Not attempted. The first has its bound [above](#the-start-on-a-slow-link). |

## One selection for slow links

`select_by_link_rate` now serves UDP and [WebSocket](websocket-transport.md#slow-and-narrow-links). The figures are the played share of what the rate carries, as means over six kinds of link
at 1.5, 1.75, 2, 3 and 4 Mbit/s. "Lossy" is the kind with 3%, 150 ms and 10 ms of jitter, over three kinds of stream.

| change | a keyframe each second | each 2 s | lossy |
| --- | --- | --- | --- |
| None | 94.0% | 84.6% | 78.3% |
| The last group's length predicts which segments lack a keyframe | 94.0% | 85.1% | 76.1% |
| That, and a slow link is paced at its estimated capacity, not at the top of the error | 95.7% | 87.7% | 86.7% |
| That, and a segment may begin at 0.9 of the rate, and may take an idle link from its first part on | 96.9% | 89.0% | 88.1% |
| Dropped: the search also runs below the stream's rate, instead of the third row | 87.0% | 79.6% | 74.7% |
| Dropped: a segment that was given up never returns ahead of a later one | 96.6% | 90.0% | 88.6%, and 16 more skips on the traces |
| Dropped: the tolerance rises as soon as a segment has begun | 96.2% | 85.2% | 84.0% |
| A fresh seed: before, then after | 94.3%, 97.1% | 83.6%, 88.6% | 77.1%, 88.2% |

I expected the selection to be at fault, but the main cause was the rate. On 1.5 Mbit/s the viewer paced at 1.6, which added 100 ms of queue and 4% of loss, and began segments that
ended five packets short. That case went from 34% to 77%. The first version applied the lower rate whenever the estimate was under the stream's. On 5.9 Mbit/s with 30 ms of jitter the
estimate often is, and skips rose from 333 to 592 of 4,450. Now the estimate plus its error must be, and 48 fresh seeds skip 829 against 751 of 13,330.

With keyframes 2 s apart, 1.5 Mbit/s stays at 72%, which is one segment in 4 s. Two in 6 s would need 5.74 s of the link from 0.18 s on, which leaves 80 ms for the round trip and all Statuses.

## The last attempts

**Skips where the ideal has none.** On the development windows, 34 remained: 15 at an outage of three whole seconds, and 9 at 3 s of at most 1 Mbit/s. In each of the four that I traced, the viewer lacked
136 packets of a segment when the link stopped: 0.3 s of the stream, of which a part's ingest, its replication and the path take about 0.2 s. The outage then lasts until that segment's deadline.
Jobs that always wait at the senders leave 26, but would cost every steady link its batching and standing jobs. Sending them 100 ms earlier leaves 28, and ignoring path bottlenecks after a step 33.
None was kept. The held-out half has 11 of 34,344 aligned and 8 shifted, and 558 and 520 skips in all.

| case | attempt or bound |
| --- | --- |
| 500 kbit/s at a 2 s delay on 0.8 Mbit/s and 300 ms | A bound. The deadline must hold for any split of the round trip, so the only part has 1 s minus 0.3 s and 30 ms of replication. Its 55 packets take 0.68 s of those 0.67 s. In a trace, the first arrive 0.65 s before the deadline, and the link is busy from then on. Only shorter parts would help, which is another wire format. |
| A 256 kbit/s uplink | A new viewer's backlog takes over 30 requests a second, with up to 14 copies each, and fills the queue before any answer shows it. At most three copies until the viewer plays gave 16 skips for 58 of 25,570, but on fresh seeds 64 for 84 of 63,940. It also cost the worst link four skips with the automatic delay, so it was dropped. A limit of four for all viewers doubled the skips at a 3 s delay, and limits only after a queue has shown gave 39 to 58 for 58. |
| A shaper with a deep queue | Limiting a new viewer's outstanding packets to 1.5, 1.2, 0.9 and 0.7 segments gave 21, 18, 5 and 18 skips among 240 viewers, against 21. A gain at one value only is no fix. |
| A queue under jitter passes for a route | A bound. A standing queue has the same samples as a route. For a growth of 8 ms a second under 30 ms of jitter, a least-squares slope errs in 32% of the trials after 1.5 s, in 8% after 3 s, and in 0.1% after 5 s. A longer route would pass for a queue for that long, and a queue of 6 s counts as contention. |
| `recovery` at 2 s on 8.5 Mbit/s, and at 3 s on 6 Mbit/s | They skip 108 and 66 of 2,200, and 65 and 57 without any failure. On 30 Mbit/s they skip 1 and 0, and with constant sizes 47 and 3, so the limit is the link's time for large segments. 24 request copies, a last round's risk of 10% and twice the lead each changed that by under 10. |
| `recovery` on 5.9 Mbit/s with a 5 ms queue and 30 ms of jitter | 227 of 2,230; 79 without the jitter, 43 with a 50 ms queue, and 64 on 8 Mbit/s. Jitter of six times the queue makes packets collide at any spacing that carries the stream. |
| Four TCP shares behind a small bucket | No new attempt. The [bound above](#what-remains-of-the-known-issues) holds: two shares per sender are less than the stream. |

The constants were not reduced. Counting each `constexpr` outside `reliable/`, there are 343, against 329 in 0.3.0.

## Uplink queues in the testbed

A sender posts each packet with its arrival time, so a change of its uplink's rate must find them in the receivers' queues. Faults are applied while all shards are stopped,
so the engine walks those queues, and only if the uplink has a backlog. Holding packets at the sender until they leave would have cost an event for each.

## Segments that were never skipped

The [match day](match-day.md) skipped the stream's last segment on 8 of 2,000 traced links, and almost no other. One such viewer lacked 10 of 427 packets for 2.9 s, and did not ask for them.
My guess was that the requests for the segment after the last, which never arrives, counted as a queue. The cause was that removing this predicted segment set `has_skipped_last`,
so in a fade the last segment, which has no keyframe, seemed to lack its predecessor. The segment that a successor replaces had the same effect. Simulated, 20 viewers in a fade to 3 Mbit/s:

| counts as a skip | fade at the end, of 200 | fade at a takeover, of 320 |
| --- | --- | --- |
| any incomplete download | 11 | 28 |
| not a predicted segment | 0 | 18 |
| nor a replaced one (kept) | 0 | 0 |

No search had drawn a trace together with an end or a takeover and keyframes 2 s apart.
