# The model of the home link

All figures are simulated, unless stated. Seeds start at 9001. A test's name stands for its scenario on other seeds.

## Problem

With [one scheduler](scheduler.md), three tests of narrow links and small seeders failed on 13 to 39% of other seeds, so
unrelated changes flipped them. Overhead in shallow queues was 4 points above f2dcd1d's. The model had 1,183 lines, and
nobody knew which of its cases still mattered.

## Narrow links (b3b962d)

Traces showed four causes. Each row has 24 seeds of two `PacedLinkTest` cases: failing runs, and skipped segments.

| change | jitter | 2 s delay |
| --- | --- | --- |
| f2dcd1d | 0, 41 | 5, 15 |
| None | 5, 46 | 3, 26 |
| A: the capacity under jitter is the upper quartile of the bursts' rates. The maximum made 6 Mbit/s look unlimited, so one sender got ranges of 220 packets. | 0, 39 | 3, 26 |
| A, and no job that its sender would drop as late | 0, 30 | 3, 20 |
| A, and copies for a risk of 1e-3 per batch, not 5e-8 per packet | 0, 18 | 5, 19 |
| A, and a repair may queue for 100 ms if its own period is too late | 0, 35 | 6, 28 |
| All four | 0, 14 | 4, 9 |
| Lost: the headroom follows the pacing rate, instead of A | 0, 35 | 8, 32 |
| Lost: A, and no lower pacing rate to drain the viewer's own queue | 0, 36 | 7, 40 |

The remaining failures at 2 s had two of four senders dead and one round left, with two of three copies sent to the
second dead one. On 60 seeds from 9101, f2dcd1d fails 25, b3b962d 13, and copies on different senders 7. With those, a
risk of 2e-2 fails 13 and a queue of 200 ms 11.

A viewer on a wide link with loss in runs of three was paced at 6 to 8 Mbit/s for a whole run, because two unlucky windows
passed for an overload. The standard error now includes the run length, and that viewer is paced at 33 Mbit/s.

## Small seeders (b3b962d)

`SmallSeederTest.LargeSegments`, 18 seeds:

| option | failing runs | skips |
| --- | --- | --- |
| f2dcd1d | 1 | 54 |
| Before, and with the changes above | 7, 3 | 65, 53 |
| **A sender's window holds 300 ms of queue, not 150** | 0 | 4 |
| Ranges of 80 or 300 ms | 4, 5 | 78, 73 |
| A full pool's reserve of 400 ms | 4 | 57 |
| The fair rate only from 500 ms of backlog | 6 | 38 |
| No phase between viewers | 3 | 35 |

For all senders, the longer window broke `CpuOverloadTest.AllViewersResumeAtTheLiveEdgeAfterALongPause`, so only small
senders have it.

## Policers (b3b962d)

Bursts pass a policer without delay, so the recovery detector kept ending the equation's limit, and only a low factor
held the crowded groups under two shares. The detector now ignores a shared policer. `shared_policer`, two runs of 60 s:
TCP shares per sender, and skips of 960.

| factor | `four_flows` | `eight_flows` | `crowded_deep` | `small_bucket` |
| --- | --- | --- | --- | --- |
| 0.4, with the detector | 1.1, 9 | 1.0, 104 | 1.7, 469 | 3.9, 40 |
| 0.4 | 1.0, 28 | 0.9, 134 | 1.0, 652 | 2.8, 171 |
| **0.6** | 1.1, 0 | 1.2, 0 | 1.2, 559 | 3.7, 42 |
| 0.8 | 1.1, 0 | 1.2, 0 | 1.9, 375 | 4.0, 8 |
| 0.6, and one burst size per round trip at most | 1.0, 49 | 1.1, 85 | 1.2, 561 | 2.3, 305 |

No option brings `small_bucket` to two shares. Its bucket holds seven packets, which TCP's own bursts overflow, while
the viewer's single packets lose about 1%. The equation allows the stream at that loss.

## Overhead

24 viewers with the links of `queue_depths`, on seeders at about 55% utilization, three runs of 90 s:

| option | shallow queues | policers |
| --- | --- | --- |
| f2dcd1d | 9.8% | 8.8% |
| b3b962d with the deletions below | 14.5% | 11.5% |
| **After a second overflow: shrink on less evidence, and retry that size once a minute** (e2b7a75) | 13.2% | 11.6% |
| Bursts of half the limit, not two thirds | 14.8% | 11.7% |
| Any overflow makes a queue shallow, not only one under 26 packets | 14.2% | 11.3% |
| e2b7a75, and trains under 12 packets, not 8 | 12.2% | 11.3% |
| e2b7a75, and three lost tails shrink a burst, not five | 12.4% | 11.5% |
| e2b7a75, and catching up at 5 times the stream's rate, not 8 | 13.0% | 10.9% |
| e2b7a75, and fast growth after a first overflow | 14.4% | 11.9% |

Remembering a policer for 5 minutes gained 0.1 points, and a floor at the largest burst that had passed gained nothing.
The options that gain more would cost seeders messages, let random loss shrink bursts, or slow every start. Two causes
remain:

- f2dcd1d sent 2.2 packets per message into these queues, against 8.1 now. Bursts that busy seeders delay collide there:
  with idle seeders the overhead is 11.3%.
- A new viewer's first bursts pass a policer's full bucket, so it catches up too fast and loses 200 to 500 packets, once.

## Ablation (1cba569)

Each case was switched off on one seed of 25 scenarios: those of `narrow_link_test.cpp` and `paced_link_test.cpp`,
`queue_depths`, `shared_bottleneck`, `shared_policer`, `wifi_outages` and mixed narrow links. The candidates were then
switched off together, and on deep queues and small senders, with 2 to 12 more seeds.

Deleted, with no difference beyond noise:

- A queue is the viewer's own if it receives 90% of the capacity.
- An overflow near the stream's rate means displaced flows.
- An overflow limit is the peak delivery rate, or falls only as far as the loss demands.
- Bursts just after an overflow limit are ignored, and so is severe loss while bursts shrink.
- A second recovery verdict needs a link that was measured to be slow.

Kept:

| case | without it |
| --- | --- |
| The recovery detector | 175 skips against 121 after a link returns |
| The overflow limit | 3.7 TCP shares against 0.8; overhead 130% against 51% behind a policer of 3 Mbit/s |
| Lasting loss below the stream's rate is an overflow | Overhead 108% against 51% there |
| A second overflow means other flows | 1.5 shares against 0.8 |
| An overflow makes a noisy delay a queue | 2.2 shares against 1.8 |
| A paced viewer's baseline needs an empty queue | 3.0 shares against 1.4 |
| Loss and delay below the capacity are other flows | 1.8 shares against 1.4 |
| Jitter is no queue | 2 of 3 runs of `UplinkJitterDoesNotMakeSendersCollide` fail |
| The circuit breaker | Overhead 96% against 64% behind a queue of 1.5 s |
| Heavy loss from small senders starts trains | 64 skips against 0 |
| Lasting loss behind a policer starts trains | 14 skips against 1 |
| The median rate limits pacing | 12 skips against 2 |
| The round trip stands in for a split burst's delay | 18 skips against 2 |
| An overflow's loss does not count against a sender | 4 skips against 0 |
| A shallow queue is paced at half its capacity at least | `PacedViewersFetchTheBacklogOfAPausedPublisher` fails, but a bucket of three packets has 17% overhead, not 21% |
| Small senders get trains earlier, and split bursts do not raise the limit | Up to 1.6 points more overhead, and `BacklogDoesNotOverflowANarrowLink` fails |
| The pacing search restarts after an overflow | Overhead 21% against 18% |
| Long bursts weigh more in the capacity | Overhead 50% against 40% after a link returns |

Three cases showed no gain but stay, because these scenarios lack what they guard against: the provisional baseline
(loss on the downlink alone), and the two conditions under which one sender's loss does not lower the pacing rate.

The guess that half of the model was dead was wrong. With `OverflowLimiter` as a class of its own and the additions above,
it has 1,221 lines and 101 constants, from 1,183 and 104. A model of 600 lines with one state was not built.
