# Detecting that a seeder's link carries less than its cap

In `scenarios/herding.toml` three seeders advertise 300 Mbit/s on a 150 Mbit/s link. They must drop under 2% of their
packets. A seeder with 3% or 25% of random loss must keep its capacity, and a few clients that lie must not lower it.

Loss alone cannot tell these cases apart, so the estimator experiments: when loss rises, it paces at the rate that the
link would have if the loss were congestion. A congested link then loses less. A lossy one loses the same.

All figures are simulated, on `herding` with seed 3. The viewer changed between the rows, so they are not controlled.

| estimator | overstated seeders' drop ratio |
| --- | --- |
| interquartile mean of the excess loss, clamped at 0; 2 s trial | 2.9%, and 2.1% with a later viewer |
| clipped mean against a signed baseline; 2 s trial | 2.4% |
| the same with a 3 s trial, whose first reports count as "before", and a baseline that falls at once | 0.83% |

## Wrong guesses

- **A robust statistic hid the signal.** I chose the interquartile mean against liars. It read 0.0% while the link dropped
  2%. A full queue drops whole bursts of a few clients, which is the tail that it trims. A mean of values clipped at 50%,
  tested against its own standard error, keeps the protection: k liars reach a standard score of about the root of k.
- **Excess loss is negative on a clean seeder.** Its viewers' other paths lose 0.5 to 3%, so the first 2% of congestion
  read as no excess at all.
- **Reports lag by two seconds, not one.** They cover about a second and arrive once a second. A 2 s trial during a join
  wave saw the loss still rising, called it random, and raised the baseline, which then masked congestion for 45 s.

## Remembering the link's rate

On another seed, `herding` still dropped 2.4%, and the overstated seeders' shares varied by 0.39. The estimate grew by 5%
a second whatever the load, so it was back at the cap when the second wave came. A trial slowed the pacing but not the
grants, so bursts were late, and viewers left. Reports from before a trial also started a second one.

| change | result |
| --- | --- |
| The estimate grows quickly only while it is in use; a trial lowers the grants too, to no less than 40%; no trial for 3 s after one | Drops 1.3%, variation 0.06. **But** on another seed, at a scale of 0.25, 14 of 51 honest seeders ended at 29 to 74% of their caps, and newcomers skipped 44 segments. |
| Only a reduction of the loss by 2% and three standard errors is remembered | No honest seeder ends low, but 16 still run a trial. |
| The first three measurements set the baseline | No honest seeder runs a trial on that seed. |
| A trial needs a standard score of 3 instead of 2.2, and the baseline falls half as fast | With 16 viewers at 10% loss, honest seeders are below their caps for 1.5% of the time instead of 11%. At a scale of 0.1, with 15 Mbit/s links, drops rise from 2.1% to 3.6%. |

Wrong guess: that a trial verifies itself. It starts at a high sample, so the next ones are lower by regression to the
mean, and noise passes. The old, fast growth had been hiding those false results.

The clients' excess queueing delay looked like a better signal, but it averaged only 0 to 5 ms on congested links, and
under 1 ms on one that lost 10% from bursts. The estimator does not use it.

## Packet pairs

Loss reports failed for small seeders. One with 3 to 8 viewers never has 12 reports, and when all of a viewer's senders
are overstated alike, there is no excess loss. A 20 ms queue on a 3 Mbit/s link holds six packets, so a burst paced at
the cap overflows it at any load. Viewers took that for their own link's congestion, and skipped up to 60% of the stream.

A link spaces the packets of a burst at its own rate, without any loss. The viewer takes 16 gaps between consecutive
packets of a path, and reports their rate if the short ones agree within 5%. The spacing does not say whose link it is,
and a whole audience may have the same home rate. So the viewer also says whether its own link is known to be faster:
another path has a faster spacing, or other paths' packets arrive between the pairs without widening them.

The seeder limits itself to the median of those reports if at least two clients and a quarter of all agree, few report
a faster spacing, and it has not delivered more than that rate. The loss estimator continues below that limit.

Random pools at a nominal 50 to 90% utilization, in which one seeder fails every 9.3 s, with home links of 15 to
100 Mbit/s. A quarter, half or all of the seeders are overstated, by 1.2 to 4 times. Rates are multiples of the stream's.

| seeders' links | runs | runs that break `recovery` | skips | overhead |
| --- | --- | --- | --- | --- |
| 0.5 to 2.5, development seeds | 80 | 33, then 1 | 2,224, then 66 | 18.2%, then 10.7% |
| 2.5 to 20, development seeds | 80 | 4, then 1 | 525, then 238 | 11.8%, then 9.3% |
| 0.5 to 2.5, fresh seeds | 60 | 22, then 1 | 1,276, then 100 | 16.5%, then 11.2% |
| 2.5 to 20, fresh seeds | 60 | 0, then 0 | 16, then 0 | 10.3%, then 8.8% |

The later figures include other changes of the same half hour, and those of the fresh seeds the backlog rule of
[herding.md](herding.md).

- **The fastest overstated seeders can stay undetected.** No other path is faster, and at 50 Mbit/s bursts rarely
  overlap. In one pool of five, two found their rates only by loss, during a failover. Viewers then avoided them for
  their loss while the other three were full. Letting viewers that lack grants return after 3 s changed the failing runs
  from 7 to 5 of 240 and from 15 to 13 of 160, which is within the noise, so I did not keep it.
- **Jitter hides the spacing,** as does a link that is faster than the viewers'. Only the loss estimator remains then.

## Packet trains to peers

Packet pairs from viewers are gone. They needed load, two viewers on faster links and no jitter. Of 200 pools from
`bench/search/generator.py` with one repeated seeder failure, 10 broke `recovery` with honest caps, and 46 when the same
rates were only the links' and the caps were 1.2 to 4 times the largest. The viewers' queueing delay was not tried
again: their jitter is as long as a seeder's queue.

Peers have neither problem, and exist before any viewer. A train to one peer would measure that peer's downlink if it is
the slower link, so only the first and the last probe go to the peer that times them. The result also replaces the cap
in the member record, and viewers read it from each Status. The loss trials remain for token buckets, fair queues and
fast links, which a train does not see. Without them, 9 and 20 runs of two sets failed instead of 9 and 21.

Simulated. "Overstated" is the set above. In "falling", `set_link` lowers one, a quarter, half or all of the seeders to
10 to 70% of their caps for 8 s, at up to 82% nominal utilization. Other changes of the same hour are included.

| estimator | overstated: failing runs | falling: failing runs, skips |
| --- | --- | --- |
| Packet pairs from viewers | 46 of 200 | 18 of 150, 698 |
| A train every 0.5 s, or 1,280 bytes at 0.5% of the rate | 9 of 200 | 2 of 150, 56 |
| Short trains every 0.25 s, and long ones after a disagreement | 12 of 200 | 4 of 300, 43 |
| A 30 ms pause of the media after two lost trains | | 1 of 300, 28 |
| The link's true rate, as a bound | | 1 of 150, 9 |
| Fresh seeds: packet pairs, then all of the above | 40, then 2 of 200 | 19 and 494, then 2 of 200 and 6 |

- **A full queue starves the trains.** A seeder that sent 14 Mbit/s into 2.9 lost eleven in succession. Hence the pause.
- **A better estimate made one pool worse.** Viewers saw small senders and changed to windows, which never moved a
  queued job: 111 skips in the 300 runs. Moving it when another queue is 700 ms shorter left 13. Shrinking the grants at
  once instead of by half each 500 ms gained nothing.
- **Discarding short gaps let one lying peer decide.** Its low sample shortened the next train, whose gap was then
  discarded, so three of its samples were consecutive. A unit test found it.
- **Still failing:** when 15 of 30 seeders fall from 18 to 2 Mbit/s at once, 50 viewers with up to 10% loss and 300 ms
  skip about four segments, and 5 of 12 seeds break `recovery`.

### Real processes

The simulator hid the largest error. A real seeder reads its socket once a millisecond, and `lab` also sends that late,
so gaps had a deviation of 0.6 ms and were 0.3 to 0.7 ms too wide. One run of nine seeders on one machine for each row:

| rule | honest 4, 30 and 200 Mbit/s: lowest estimates | 9 Mbit/s behind a cap of 60: range once below it |
| --- | --- | --- |
| Three samples within 5% | 2.4, 23.6, 200 | 2.3 to 9.3 |
| A confidence interval, over trains of three sizes | 3.6, 21.2, 171 | 4.7 to 21.5 |
| With a bias of 1.5 deviations, and longer trains | 3.9, 30, 174 | 6.3 to 22.7 |
| With a bias of up to 1.1 ms | 2.4, 30, 200 | 6.3 to 41.5 |
| Three samples count as exact only if most recent ones were | 4, 30, 200 | 12.2 to 34.3 |

Wrong guess: that three rounded gaps do not fit one rate by chance. One triple fitted within 3 us. The estimate now errs
high on real hosts, and the loss trials must find the rest.

### Receive timestamps

A seeder's first socket now has `SO_TIMESTAMP`, and an answer states that time. Viewers' sockets and a seeder's other
threads do not have it. Nine seeders and no viewers, each in its own network namespace, on a machine with more runnable
threads than cores. Each figure is the range of the estimate over the link's rate, from 5 to 25 s, in three runs.

| link, cap in Mbit/s | `--emulate-link`: before | after | `tc tbf` with a bucket of one packet: before | after |
| --- | --- | --- | --- | --- |
| 3, 60 | 1.55 to 2.92 | 1.06 to 1.13 | 1.36 to 1.42 | **1.27 to 1.63** |
| 9, 60 (two seeders) | 1.42 to 2.05 | 1.03 to 1.12 | 1.62 to 1.94 | 0.99 to 1.15 |
| 30, 100 | 1.32 to 1.63 | 1.04 to 1.07 | 1.48 to 1.56 | 1.02 to 1.03 |
| 100, 400 | 1.41 to 2.09 | 1.04 to 1.13 | 1.44 to 1.66 | 0.89 to 0.93 |

Honest caps of 4, 30, 200 and 1,000 Mbit/s were never lowered. With the emulated link, 10 of 15 estimates were within 10%
after 2.1 s, and four more after 4 to 10 s: one delayed probe widens the interval until it leaves the window.

The cost to a seeder was not measurable: see [dishonest-seeders.md](dishonest-seeders.md#verdicts-and-distrust).

- **Timestamps alone gained nothing** (1.37 to 1.68 with the emulated link). The estimator still assumed a bias of 1.1 ms,
  and the emulated link still sent on the millisecond. The bias is now twice the gaps' deviation, and the link sleeps
  until a timed probe is due.
- **A slow host looks like a link.** Without the fixed bias, the kernel's time to send 32 probes could limit a seeder of
  20 Gbit/s to 200 Mbit/s. The 1.1 ms therefore still decide whether a link is measurable at all.
- **A token bucket passes short trains.** At 3 Mbit/s, two probes of 700 bytes nearly fit the bucket. At 100 Mbit/s, the
  gaps behind it showed about 80 Mbit/s, probably because it waits for a timer after each packet.

### Lying viewers

Viewers have no part in the trains. Their loss reports can lower the rate below half only if a train was lost within
10 s, so a quarter of the connections reaches 50% instead of 10% on a link that loses nothing.

## One mechanism instead of three

Trains, loss trials and the publisher's delivery counts all estimate a server's uplink. They now share one message, `UplinkProbe`, and one responder with one budget.
`DeliveryCount` and `DeliveryCounter` are gone. The three estimators remain, because each attempt to drop one failed. Simulated, unless a row says otherwise:

| attempt | result |
| --- | --- |
| Seeders without trains | 5 of 6 `OverstatedCapTest` cases fail, with up to 32% of skips. |
| The publisher without delivery counts | 6 of the 13 uplink cases of `SlowNodeTest` fail. |
| The publisher with the seeders' `UplinkProber` instead | 4 of 23 `SlowNodeTest` cases fail; behind a deep queue, viewers miss 23 segments instead of at most 3. One expected failure passes, because trains know the rate before the feeds are late. |
| The same on real processes, behind `tc tbf rate 15mbit burst 256k`, without a standby | The viewer plays 4 of 22 segments, against 22 with delivery counts. One run each. A token bucket passes any train, and six seeders give too few loss reports. |
| Seeders without loss trials, on links of 300 Mbit/s with caps of 1,000 | 3.0% of their packets are dropped instead of 2.8%, in 40 s, without a skip. `herding` at a scale of 0.25 drops nothing either way. |
| Seeders with delivery counts | Not tried. They need padding above the link's rate for 350 ms, which would cost every viewer packets. |

The loss trials gain least in these runs. They stay because nothing else lets a seeder find a token bucket, which the simulator's server links cannot model.
That model should come before any decision to delete them.
