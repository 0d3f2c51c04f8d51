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

## Not done

[performance.md](../docs/performance.md#measured-links) has the held-out results. They meet the in-order receiver, but not half of its distance to the ideal, nor 1e-4 where the ideal skips none.
Before the change, the held-out half had 822 skips, 89 of them where the ideal has none, and 8.2% of overhead against 6.8% now. On its sample of 39 windows, an independent
emulator with TUN devices and real processes skipped 90, `lab` 94 and `sim` 99.

- There are still two estimators. `DownlinkQueue` replaces `LinkCapacityEstimator`, `PacingRate`, `OverflowLimiter` and `PathBottleneckDetector` only while the link is buffering, and there are more constants than before.
  Its drain rate should work behind short queues too: in one run the median stayed at 29 Mbit/s for 4 s on a link of 1.5. It would need a correction for jitter and for split bursts.
- Behind short queues little has changed: the `fades` search skips 8.8% against 9.4%.
- The viewer is about 0.3 s behind the ingest when an outage begins, and the references are not. Most traces change on whole seconds, exactly where a segment ends, so such an outage costs a segment that the references
  have just completed. The references also assume 6% of overhead.
- After an outage, the queue holds about 0.4 s of messages without media at 2 Mbit/s, presumably the answers to polls and probes.
- The start in a surge, the comparison with SRT and BBR, and the TCP shares behind policers were not worked on.
