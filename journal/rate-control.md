# Rate control

## Problem

With every loss counted as congestion, the equation starves the stream: `rate_control=tfrc` skipped all 22,688 segments
of `worst_link` and 69% of `match`. With no rate control at all, a viewer on a 3 Mbit/s link played 5 of 1,170 segments,
and beside 32 TCP flows it took 9 to 21 TCP shares per sender. The default has to tell the two cases apart.

All figures are simulated unless marked. The comparison used seed 101: `worst_link` at scale 0.4 for 120 s, `match` at
scale 0.2 for 80 s, and `shared_bottleneck` in full.

## The two candidates

Both share the detector below, the burst sizing and the limits on the total.

- `excess_loss`: no limit while the link is uncontended. Otherwise 1.4 times the equation, fed with the share of losses
  that exceeds the baseline.
- `flow_count`: the equation on all loss, times a count from 1 to 20 that rises by one every 500 ms and falls to 70%
  on a standing queue or an overflow, as in MULTFRC.

| | `tfrc` | `flow_count` | `excess_loss` |
| --- | --- | --- | --- |
| `worst_link`, skipped | 22,688 of 22,688 | 0 of 23,144 | 0 of 23,143 |
| `worst_link`, sender changes per viewer-second | | 0.010 | 0.003 |
| `match`, skipped | 19,143 of 27,639 | 1 of 28,475 | 0 of 28,478 |
| `tcp_neighbor`, skipped | 3,022 of 7,132 | 0 of 7,198 | 0 of 7,197 |
| `wifi_and_tcp`, skipped | 302 of 7,188 | 0 of 7,200 | 0 of 7,200 |
| `crowded_codel`: skipped, overhead, TCP shares | 99%, 997%, 0.17 | 85%, 152%, 0.74 | 82%, 93%, 0.68 |
| `crowded_drop_tail`: skipped, TCP shares | 100%, 0.07 | 98%, 0.23 | 99%, 0.24 |
| `policed`: skipped, overhead | 91%, 219% | 43%, 34% | 43%, 34% |
| `narrow`: skipped, overhead | 75%, 87% | 38%, 12% | 38%, 12% |

They are closer than expected, because the shared parts do most of the work. `excess_loss` is the default: it wastes
less under CoDel, changes senders a third as often, and has no state that a false alarm can shrink on a lossy link,
which is the likely cause of the one skip. `flow_count` stays as a policy.

Skipping whole segments is worth more than either. With `whole_skips=off`, `narrow` skips 99.6% in place of 38%, and
`policed` 99.5% in place of 43%.

## The signals

Delay was expected to be the main signal. It fails in three of the cases that matter: a policer has none, a drop-tail
queue that was full before the viewer joined looks like the base delay, and jitter looks like a queue.

The best signal came for free with bursts. Any stationary random loss, in runs or not, loses a burst's first packet as
often as its last. An overflow loses the last. A cumulative sum test on the bursts that lost exactly one end needs no
baseline and no clock, and finds shallow queues, policers and full drop-tail queues within about a second.

## What failed

| attempt | result | change |
| --- | --- | --- |
| A standing queue is a mean delay above 2.5 times the difference between successive delays | A crowded queue is noisy too: a mean of 25 to 60 ms with differences of 8 to 20 ms was missed. CoDel viewers took 3.9 shares. | An overflow with any delay counts. |
| The baseline is learned from every interval without a verdict | The first 2 s beside 32 flows taught a baseline of 43%. | An interval counts only after five more quiet ones. |
| One lossy interval with an overflow sets the limit | A 5-packet queue with varying segment sizes was cut to 3 Mbit/s for 20 s: 59 skips in 8,712. | Two intervals in a row, and the first recovery takes 6 s, not 45. Then 2 skips in 23,240. |
| No bound on the total | Real sockets beside 40 CUBIC flows: 90% loss was answered with copies, the seeders sent 30 Mbit/s at an 8 Mbit/s link, and TCP kept 40%. | Repairs have a budget, loss above 35% is an overload, and a second overflow under the limit means other flows. TCP keeps 90 to 98%. |
| The link's capacity is the fastest burst | 1 to 3 ms of timing noise on real sockets: 56% skips and 85% overhead on 3 Mbit/s, against 38% and 13% simulated. | The upper quartile, if the quartiles agree. |
| The burst test uses repair jobs too | A packet in two jobs of one sender is charged to the wrong one. Bursts stuck at 4 packets on a 50 Mbit/s link. | Only contiguous ranges count. |
| Only loss lowers the rate | Real machines with saturated CPUs added up to 460 ms and lost 0.2%. Every viewer fetched most of every segment and played none. | A circuit breaker on segments that fail behind a queue. |

## Links just above 1.25 times the demand

Random scenarios broke `recovery` on such links from about 150 ms, and the skips needed no fault. An early fetch sent
the largest predicted segment within one second whatever the link's rate. The viewer then took its own queue and losses
for other flows', and at 300 ms the equation starved it for the rest of the run.

The sweep has 68 runs of 20 viewers for 40 s with a seeder killed every 9.3 s: 17 links of 150 to 300 ms with up to 10%
loss and a size variation of up to 0.5, at 1.27, 1.4, 1.6 and 2 times their demand. Seed 2, about 53,000 viewer-segments.

| version | skips | `recovery` violations |
| --- | --- | --- |
| before | 4,744 | 472 |
| all three rules, unrestricted | 218 | 8 |
| without: an early fetch never exceeds the link's rate | 792 | 68 |
| without: a queue is the viewer's own while it receives 85% of the capacity | 1,787 | 128 |
| without: under jitter, the delivery rate behind a long queue limits the capacity | 1,248 | 98 |
| the own-queue rule ends after a second verdict of contention | 260 | 15 |
| also at most 1.2 times the stream's rate until the link is measured | 173 | 6 |
| final: the own-queue rule needs 90% of the capacity | 212 | 11 |

At 85%, a viewer on 5 Mbit/s with CoDel, 200 ms and two TCP flows took 1.9 to 2.3 shares per sender, because it kept the
link full and so never saw contention. At 90% it takes 1.3 to 1.4, against 1.0 to 1.1 without the rule. Seeds 1 and 3
have 24 and 10 violations, from 509 and 387. Most remaining skips are at 1.27 times the demand, behind a 20 ms queue or
with jitter.

| rejected | result |
| --- | --- |
| Counting a burst's lost packets in its arrival rate | Right for random loss, but CoDel's drops raised the estimate from 5.5 to 8.2 Mbit/s within 5 s. |
| The limit on an unmeasured link for urgent schedules too | 3 skips in 1,500 viewers' first seconds at a 2 s delay, against none. |
| Delaying the next segment by the queueing delay | No gain. |
| A first estimate after 4 bursts in place of 16 | Under 10% fewer skips: the first two segments are planned before any burst. |
| A limit from any delivery rate above 0.95 times the stream's | Skips beside four TCP flows on 10 Mbit/s, where there were none. |

## A longer route in the first seconds

A round trip that rises for good reads as a standing queue. With a loss baseline that is harmless. In a viewer's first
4 s there was none, so all random loss counted as congestion for the rest of the run: 496 skips in 1,710 at 1% loss.
Intervals with an empty queue now give a provisional baseline when a queue appears before they are confirmed. Over 36
runs with a step 3.2 s into the stream, `recovery` violations fell from 66 to 7, and skips from 653 to 74.

Taking every unconfirmed interval left 4 violations, but learned other flows' loss under CoDel, and a viewer beside 16
flows took 2.3 to 2.8 shares. Requiring a varying delay for the verdict left 42.

## One schedule for a narrow link

Random scenarios still broke `recovery` on such links. The traces had one cause in common: first transmissions were
planned up to a second ahead, and repairs and reassigned jobs were placed on top of them. The bursts collided, the
losses caused more repairs and copies, and a lower rate took effect only with the next segment. Early jobs for a part
that did not exist yet also left together when it arrived, which is most of a segment at 700 kbit/s. The rate
controller's cuts were a consequence, so its limits are unchanged. `LinkPacer` replaces the planning instead.

Each scenario has 6 viewers for 40 s, and two of ten ample seeders fail every 8.3 s. Four in five links carry 1.27 to 1.6
times the demand. Drawn are the queue type, queues from 5 ms, jitter, loss in runs, narrow uplinks, outages, the bitrate
and the size variation.

| version | seeds | failing scenarios | `recovery` violations | skips, outages included |
| --- | --- | --- | --- | --- |
| before | 0 to 299 | 49 | 458 | 4,968 |
| the pacer, off while contended | 0 to 299 | 12 | 38 | 846 |
| also while contended, with probes and a lower rate behind a long queue | 0 to 299 | 6 | 24 | 762 |
| before | 2000 to 2299, fresh | 44 | 466 | 4,031 |
| final | 2000 to 2299, fresh | 3 | 10 | 657 |

Most of what the first versions left was jitter with a queue under 20 ms, taken for other flows. Three rules address it:
delay samples of small bursts at least 25 ms apart, 20% loss before an overflow proves a queue, and no loss counted for a
silent sender's jobs. The first two cost fairness, so they apply only where the bursts' arrival rates disagree. The
violations are those of the 46 hardest scenarios. The shares are per sender, on 6 Mbit/s with a 15 ms queue, 200 ms and
four TCP flows, where the viewer took 1.1 before the pacer and skipped 18%.

| version | violations | TCP shares |
| --- | --- | --- |
| none of the three | 87 | 2.3 |
| the third, a lower threshold for leaving the mode, and no own-queue rule below a measured capacity | 67 | 1.4 |
| and the first two everywhere | 20 | 3.4 |
| the first two unless the arrival rates agree | 20 | 2.0 to 2.4, and 2.1 to 2.2 at 40 ms with two flows |
| final: the first two only if arrival rates exist and disagree | 36 | 1.5 to 2.4, and 1.6 to 1.9 |

| rejected | result |
| --- | --- |
| Pacing every viewer until its link is measured | 17 violations against 21 under jitter, in more scenarios. |
| A horizon of 130 ms in place of 70 | 24 violations against 18. |
| A lower rate after an interval with 8% excess loss | 18 against 20. |
| Pacing at a 2 s live delay and 300 ms | 122 skips in 35,256, against none. |
| Pacing when the rate cannot carry the stream | Four times the requests in `shared_bottleneck`, and twice the overhead on 3 Mbit/s. |

## Trains for short queues

The pacer still failed behind queues of a few packets, often without any fault. The traces showed five mechanisms.

| mechanism | change |
| --- | --- |
| Bursts of one to three packets were a job each. A request had 15 to 40 jobs and up to six copies, and the uplink's queue is as short as the downlink's. Lost and delayed requests made the bursts collide, and that loss raised the copy count. | A job can be a train with one Status. Its send time is on the sender's clock. Requests leave 2.5 ms apart. |
| A busy seeder delayed a train by up to 25 ms, and then sent it as a burst. | Up to four trains interleave. They pass the seeder's queue, and never catch up by more than two packets. |
| Seeders with caps under about 15 Mbit/s split bursts, which then measured nothing, so pacing began seconds late or never. | The last burst of a split job gives the samples. Heavy loss, or a queue on an unmeasured link, starts pacing. |
| The loss of the unpaced first seconds stayed in every estimate. | Pacing discards it. |
| At under 1 Mbit/s, a last part of unknown length counted as 64 packets, and probes and copies took a large share of the link. | Only requestable packets count. Fast probing lasts 2 s, and copies take at most 200 ms. |

Set A has 400 scenarios of 6 viewers for 30 s, like those above but with more short queues and slow uplinks. Set B has
100 of 10 to 30 viewers on such links, with seeders of at least 3.5 times the stream's rate at up to 75% utilization.
Each cell gives failing scenarios, `recovery` violations and skips.

| version | set A | set B |
| --- | --- | --- |
| before | 16, 96, 703 | 19, 124, 1,107 |
| sequential trains, the sender's clock, spaced requests | 8, 24, 241 | |
| and a baseline from bursts that met an empty queue | 7, 16, 215 | 15, 127, 1,048 |
| interleaved trains, earlier pacing, discarded loss | 3, 11, 71 | 6, 40, 349 |
| trains pass the seeder's queue | | 4, 21, 266 |

Fresh seeds, before and at 939067b. The second column also has that period's changes to small seeders and to the checker.

| set | before | after |
| --- | --- | --- |
| A, 400 scenarios | 18, 108, 712 | 3, 7, 67 |
| B, 80 | 7, 58, 557 | 0, 0, 11 |
| B with caps of 0.7 to 2.5 times the stream, 70 | 8, 43, 320 | 3, 8, 55 |
| A's narrow links, widened for 1 to 4 TCP flows, 73 | 3, 16, 187 | 1, 1, 14 |

Six of the seven that still fail have a size variation of 0.5, and the seventh a 744 kbit/s stream behind a policer of
one or two packets. They were not traced.

| rejected | result |
| --- | --- |
| A delayed train catches up with one burst | 40 skips in the 8 hardest scenarios of set B, against 10. |
| Trains for every paced viewer | 472 skips against 553, for a send call per packet on every narrow link. |
| An unmeasured link's rate from the delivery rate under excess loss | 49 to 44 violations in one set, and 32 to 42 in another. |
| No reserve of repair rounds when the rate exceeds the stream's | 1,150 skips against 557: each late segment makes the next one late. |
| No job for a sender that reports a backlog | 531 skips against 74 with small seeders. Only repairs avoid such a sender now. |

After a publisher outage, the pacer attempts a segment with too few repair rounds if the next one will have them all,
and raises an unmeasured link's rate in steps of 10%. The steps removed the violations of 2 among 190 random scenarios
with such links, and added failing ones to set A: 4 of 298 against 2.

## TCP flows in a short queue

Such a queue never stands, so its loss was learned as the baseline, and the viewer stayed at four or five senders.
Trains made that worse, because they lose less than bursts: up to 4.4 shares per sender.

The first attempt took the baseline from bursts that met an empty queue. It failed, because the base delay of a viewer
that joins behind a full queue includes that queue. The loss of the viewer's requests has no such bias, since a full
downlink drops none of them. It stands in until a baseline is learned, which a paced viewer does only with an empty
queue. On a link whose random loss is only downstream, a verdict without a baseline therefore counts all loss, as before.

Delay and unexplained loss below a measured capacity are now a verdict too. With a threshold of 2 ms, busy seeders
triggered it: 11 of set B failed, against 5 without the verdict. The threshold is 4 ms, for 2 s.

| TCP shares per sender, three viewers for 60 s, seed 41 | before | after |
| --- | --- | --- |
| 5 Mbit/s, 15 ms queue, 200 ms, two flows | 3.33 | 1.77 |
| 6 Mbit/s, CoDel, 200 ms, four flows | 2.16 | 1.08 |
| the highest of 24 drop-tail and CoDel links | 3.33 | 1.77 |
| 8 policed links with a 30 ms bucket | 1.0 to 7.3 | 1.1 to 6.7 |

The first link gave 2.4 at 1.4 times the equation, 2.0 to 2.2 at 1.0, and 1.70 to 1.95 over 12 seeds at 0.9. A factor
that depended on the pacing mode made that mode oscillate, so it depends on the queue.

Policers remain unfair. There is no delay, and the viewer's trains lose 1 to 6% while the TCP flows' bursts lose enough
to keep them far lower.

The extra skips of `link_outage` are not the pacer's. At scale 0.3 its 5 s outages cost 1,011 skips at an earlier
commit, 1,055 just before the pacer and 1,054 with it. All are in the segments at either end of an outage.

## Left as it is

Beside 32 flows in a drop-tail queue the viewer takes a quarter of a share per sender and plays about 1% of the
segments. Eight full shares are 1.6 Mbit/s, at which one segment takes 2.6 s before any repair, so a fair rate would
deliver little more.

## A base delay that was too low

At a 2 s delay on the worst link, one viewer in a few thousand skipped runs of segments for half a minute. It believed in
a standing queue of 35 ms and a capacity of 4.7 Mbit/s on a 50 Mbit/s link. Three of its paths had each taken a delay
sample that was 31 to 68 ms too low, and the base delay rises by only 0.3 ms a second. I took
the cause to be a packet that was credited to the wrong one of two copies; that explained only some of them.

| change, simulated | seeds of `low_delay_worst_link` | skips |
| --- | --- | --- |
| none | 5001 to 5003 | 16 of 352,779, all by one viewer |
| No sample from a job that shares packets with another at its sender | 5002, 6001 to 6008 | 36 of 1,058,063 |
| and a fall of over 5 ms needs a second sample within 1 s | 5002, 6001 to 6016 | 5 of 1,998,642, at most 2 in a run |

The second rule alone skipped 1 of 705,240 on six of those seeds. In two sets of 1,000 searched scenarios, the two rules
together changed the failures of `recovery` from 54 to 63 and from 66 to 65; the second rule alone had 69 in the latter.

## Narrow links with little time

The pacer was off at live delays of 2 and 3 s, because it waited a round trip for each part's announcement. Narrow links
then skipped without any fault. Each scenario below has 6 viewers for 35 s, and two of ten ample seeders fail every 8.3 s.
Four in five links carry 1.27 to 1.6 times the demand, with drawn queue types, jitter, loss runs and size variation. Cells
give failing scenarios, `recovery` violations and skips, simulated.

| change, 100 scenarios each | 3 s | 2 s, any bitrate | 0.5 to 1.1 Mbit/s at 4 s |
| --- | --- | --- | --- |
| before | 23, 128, 772 | 70, 874, 6,905 | 9, 27, 144 |
| the pacer at every live delay | 15, 67, 265 | 64, 872, 7,094 | 9, 26, 119 |
| and requests for predicted parts | 10, 52, 287 | 58, 578, 3,926 | 7, 18, 110 |
| and shorter rounds near a deadline, and attempts that delay no other segment | 8, 40, 266 | 52, 520, 3,502 | 8, 21, 122 |
| and the rate from arrivals, first version | 9, 37, 128 | | 9, 21, 114 |

The traces showed two errors in the rate. Under jitter, the delivery rate served as the capacity, so random loss was
deducted twice: 4.4 Mbit/s on a link of 6.1. And a pacer at 98% of an estimate that was 2% too high built a queue, which
CoDel's drops then turned into a verdict of contention.

| rejected | result |
| --- | --- |
| Predicting parts for every paced viewer | No gain, and 2% more requests. |
| Copies of first transmissions in the last round | 579 violations at 2 s, against 520. |
| Always pacing 12% above the highest arrival rate | The maximum of noisy windows is already too high: 28% overhead on slow streams, against 23%. |
| The baseline loss in place of the measured loss in the rate | 45 violations at 3 s, against 30. |
| One step down of the burst limit starts pacing at 2 s | Random loss causes such a step: 8 skips in 4,314 on the wide `low_delay_worst_link`. |

## A link that recovers

After a link had been too slow for a few seconds, the limits outlasted the cause by 6 s or more. A viewer that skips whole
segments receives nothing, so no interval ended and nothing was measured. The set has 150 scenarios, half of them with
wide links, whose downlink falls to 0.25 to 1.6 times the bitrate for 0.5 to 8 s.

| version | failing, violations | `policed` overhead | `crowded_drop_tail` shares |
| --- | --- | --- | --- |
| before | 50, 162 | 24% | 0.6 |
| fast bursts without a queue end the limits, with a queue under 4 ms | 15, 41 | | |
| and probes while idle | 11, 31 | 59% | 1.3 |
| under 10 ms, and a backoff by a factor of 4 | 10, 26 | 37 to 59% | 1.5 to 1.8 |
| only after slow bursts | 31, 85 | 26% | 0.6 to 0.8 |
| final: once, and then only after slow bursts | 11, 31 | 26 to 29% | 1.0 |

An earlier attempt ended the limits after one quiet interval, or on a change of the capacity. It removed 8 of 66
violations in another set, because intervals and capacity samples both need traffic. Counting the probes' loss starved a
viewer behind a queue of two packets for the rest of the run. Accepting 30 ms of delay, for links with jitter, left fewer failures (6
against 8), and raised the share beside 32 flows under CoDel to 1.9.

Both sections together, on 100 fresh scenarios for each set:

| set | before | after |
| --- | --- | --- |
| 4 s | 1, 2, 8 | 1, 4, 10 |
| 4 s beside 1 to 4 TCP flows | 1, 1, 16 | 1, 3, 17 |
| 4 s, 0.5 to 1.1 Mbit/s, mostly short queues | 10, 27, 131 | 8, 16, 90 |
| 3 s | 9, 31, 143 | 5, 7, 55 |
| 2 s, 4 Mbit/s | 62, 796, 5,081 | 46, 334, 1,029 |
| a downlink that falls and recovers | 21, 65, 966 | 7, 14, 798 |

A stream under about 700 kbit/s has one part per segment, which exists only after 1 s and then takes 0.8 s on such a link.
No schedule meets a delay of 2 s then; parts would have to be cut by time.

Policers with TCP flows are unchanged, at 1.0 to 4.0 shares on ten links. The viewer's trains lost 0.2 to 1.2% on the two
that were traced. At 1% and 200 ms the equation allows eight senders the whole stream, so a verdict would not bind.

## One false step started pacing at 2 s

With pacing at short delays, `low_delay_worst_link` skipped 34 of 1,881,423 (seeds 7001 to 7016, simulated), most of them
in runs of single viewers soon after they joined. A burst limit of 5 or less was meant to show two steps down, but one step
from small bursts reaches it. The sizer now counts the steps. Over the first 30 s of six of those seeds, one still skipped.
Seeds 7101 to 7116 then skipped 25 of 1,881,169, no two in one viewer.
Commit a709028 skipped 38 on those seeds. The 5 that 3812270 skipped were on other seeds; the difference is not traced.
