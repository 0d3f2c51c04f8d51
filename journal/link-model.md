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

e2b7a75 has a cost: 65.7 sends per segment against 63.2, in 200 scenarios of the hostile search.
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

## Results at 68bbdc4

Failing runs and skipped segments, on 40 seeds from 9301. The last column is one `braidcast lab` run each.

| scenario of the test | f2dcd1d | eae6ca3 | 68bbdc4 | real processes: skipped |
| --- | --- | --- | --- | --- |
| `PacedLinkTest`, jitter | 2, 60 | 15, 75 | 0, 20 | 0 of 322 |
| `PacedLinkTest`, 2 s delay | 9, 33 | 10, 49 | 2, 7 | 0 of 325 |
| `PacedLinkTest`, short queue | 0, 6 | 0, 28 | 0, 14 | |
| `SmallSeederTest.LargeSegments` | 6, 55 | 7, 91 | 1, 25 | 0 of 188 |

On real processes on a busy machine, 60 s of `shared_policer` took 0.9 to 1.1 TCP shares per sender, and 2.0 in
`small_bucket`. Of 480 segments each, `four_flows` skipped 1, `eight_flows` 75 and `small_bucket` 145.

Below, f2dcd1d → 68bbdc4 with `braidcast sim scenarios/NAME.toml --seed N`, from seed 9301. `worst_link` ran for 200 s.
All runs of 68bbdc4 keep their promises and limits. In `every_fault`, only the publisher's outage of 3 s causes skips,
which f2dcd1d counted as one segment. Where measured (`every_fault`, `queue_depths`, `wireless`), eae6ca3 already had
the more frequent sender changes; their cause was not traced.

| scenario | group | runs | segments | skipped | overhead % | TCP shares | sender changes per 1,000 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| clean_link | home | 1 | 70077 | 0 → 0 | 5.7 → 5.8 |  | 1 → 1 |
| every_fault | home | 3 | 44819 | 300 → 1200 | 9.0 → 9.7 |  | 32 → 44 |
| herding | early | 1 | 172078 | 0 → 0 | 8.0 → 9.3 |  | 5 → 16 |
| herding | kickoff | 1 | 119518 | 0 → 0 | 8.7 → 9.0 |  | 4 → 6 |
| link_outage | brief | 1 | 23357 | 3 → 0 | 10.7 → 9.9 |  | 21 → 39 |
| link_outage | long | 1 | 23506 | 3503 → 2893 | 15.2 → 13.7 |  | 31 → 36 |
| low_delay_failover | home | 1 | 141012 | 0 → 0 | 11.9 → 12.5 |  | 57 → 69 |
| low_delay_worst_link | far | 1 | 117481 | 0 → 1 | 34.4 → 35.9 |  | 7 → 16 |
| match | home | 1 | 344262 | 0 → 0 | 11.5 → 12.4 |  | 9 → 27 |
| mid_segment_death | far | 1 | 141665 | 0 → 0 | 11.4 → 11.5 |  | 54 → 68 |
| near_saturation | home | 1 | 11308 | 0 → 0 | 11.8 → 11.9 |  | 118 → 124 |
| overload | late | 1 | 38916 | 31888 → 31921 | 24.8 → 20.7 |  | 10 → 10 |
| overload | watching | 1 | 81863 | 0 → 0 | 7.9 → 7.8 |  | 2 → 3 |
| queue_depths | codel | 1 | 17523 | 0 → 0 | 8.7 → 8.9 |  | 2 → 16 |
| queue_depths | deep | 1 | 17569 | 0 → 0 | 9.0 → 9.0 |  | 3 → 13 |
| queue_depths | policed | 1 | 17484 | 0 → 0 | 8.7 → 11.2 |  | 3 → 39 |
| queue_depths | shallow | 1 | 17428 | 0 → 0 | 9.8 → 13.0 |  | 7 → 59 |
| repair_storm | home_loss | 1 | 88213 | 0 → 0 | 15.6 → 15.8 |  | 14 → 30 |
| repair_storm | path_loss | 1 | 88540 | 0 → 0 | 10.9 → 10.7 |  | 19 → 27 |
| shared_bottleneck | crowded_codel | 3 | 10800 | 8286 → 7218 | 85.7 → 51.2 | 0.9 → 1.1 | 15 → 54 |
| shared_bottleneck | crowded_drop_tail | 3 | 10791 | 9008 → 7825 | 126.1 → 74.5 | 0.8 → 1.0 | 86 → 122 |
| shared_bottleneck | narrow | 3 | 10716 | 4103 → 3266 | 10.2 → 7.5 |  | 16 → 15 |
| shared_bottleneck | policed | 3 | 10798 | 4567 → 3856 | 27.6 → 20.0 |  | 59 → 23 |
| shared_bottleneck | tcp_neighbor | 3 | 21599 | 0 → 0 | 6.8 → 7.3 | 0.3 → 0.3 | 7 → 28 |
| shared_bottleneck | wifi_and_tcp | 3 | 21600 | 0 → 0 | 9.0 → 8.8 | 1.0 → 1.1 | 2 → 2 |
| shared_policer | crowded_deep | 3 | 2880 | 0 → 1766 | 19.0 → 27.8 | 7.1 → 1.1 | 8 → 3 |
| shared_policer | crowded_shallow | 3 | 2880 | 0 → 1858 | 19.9 → 34.1 | 7.9 → 1.1 | 8 → 2 |
| shared_policer | eight_flows | 3 | 2880 | 0 → 33 | 9.8 → 9.8 | 2.1 → 1.2 | 20 → 5 |
| shared_policer | four_flows | 3 | 2880 | 0 → 2 | 9.0 → 9.2 | 1.9 → 1.2 | 23 → 10 |
| shared_policer | small_bucket | 3 | 2880 | 0 → 384 | 11.8 → 9.3 | 10.3 → 3.1 | 5 → 2 |
| small_caps | home | 3 | 2082 | 0 → 0 | 8.2 → 8.3 |  | 35 → 44 |
| startup | clean | 1 | 5120 | 0 → 0 | 6.1 → 6.5 |  | 7 → 6 |
| startup | home | 1 | 7337 | 0 → 0 | 12.2 → 13.1 |  | 6 → 12 |
| wifi_outages | fast | 3 | 7920 | 3311 → 0 | 45.1 → 10.5 |  | 48 → 42 |
| wifi_outages | slow | 3 | 7920 | 1750 → 0 | 55.8 → 13.5 |  | 62 → 78 |
| wireless | jitter | 1 | 23250 | 0 → 0 | 8.9 → 9.2 |  | 10 → 26 |
| wireless | loss_bursts | 1 | 23447 | 0 → 0 | 11.9 → 12.4 |  | 12 → 45 |
| wireless | reordering | 1 | 23363 | 0 → 0 | 8.6 → 9.0 |  | 2 → 9 |
| worst_link | burst_loss | 1 | 19595 | 0 → 0 | 16.0 → 17.5 |  | 6 → 24 |
| worst_link | independent_loss | 1 | 78400 | 0 → 0 | 18.0 → 18.4 |  | 1 → 11 |
