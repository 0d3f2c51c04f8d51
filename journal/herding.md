# Herding, overload and pools of small seeders

All figures are simulated. The variation is `diagnostics.seeder_share_variation`: the coefficient of variation of one
seeder's per-second share of the traffic, from 5 s after a join wave or a fault.

## The problem

In `scenarios/herding.toml`, six clean and close seeders rank first for every viewer but can carry 11% of the demand.
With `--policy tfrc` they are at their cap after 10 s, while most others are under 40%. After the second wave, viewers
hold eight senders each, change one every second, and miss a quarter of the segments.

![Seeder load under the tfrc policy](../docs/images/herding_tfrc.svg)

That run mixes two failures: most of its skips belong to viewers that the equation never lets start. To isolate herding,
the table starts from the default policy with its three remedies off.

## What each remedy gains

`braidcast sim scenarios/herding.toml --scale 0.25 --seed 401 --policy POLICY`, at commit 9a5b0b7. Each run has about
72,000 viewer-segments. Changes are per viewer-second, and overhead is that of the second wave.

| remedies that are on | skips | variation, median / 99th percentile | sender changes, first wave | overhead | overstated seeders' drops |
| --- | --- | --- | --- | --- | --- |
| none | 40 | 0.21 / 1.18 | 0.95 | 12.1% | 3.3% |
| `grants` | 187 | 0.077 / 0.42 | 0.81 | 8.7% | 1.1% |
| `hysteresis` | 811 | 0.046 / 0.48 | 0.11 | 12.8% | 3.1% |
| `pooled_loss` | 13,095 | 0.30 / 1.84 | 1.26 | 55.9% | 7.2% |
| all but `grants` | 5 | 0.066 / 0.33 | 0.071 | 11.9% | 4.4% |
| all but `hysteresis` | 375 | 0.17 / 0.57 | 0.84 | 8.8% | 1.0% |
| all but `pooled_loss` | 0 | 0.017 / 0.087 | 0.010 | 8.5% | 0.8% |
| all | 0 | 0.012 / 0.092 | 0.003 | 8.6% | 0.8% |
| `tfrc` | 17,178 | 0.070 / 0.21 | 0.92 | 56% | 9.3% |
| `tfrc,grants=on` | 23,312 | 0.061 / 0.34 | 0.72 | 81% | 1.3% |
| `tfrc,hysteresis=on` | 49,199 | 0.060 / 0.30 | 0.18 | 485% | 11.2% |
| `tfrc,pooled_loss=on` | 32,830 | 0.15 / 0.71 | 1.34 | 176% | 7.7% |

Seed 201, at an earlier commit, ordered the eight default variants by median variation in nearly the same way. Its skips
differed widely: 480 for "all but `grants`", against 5 here.

- **No remedy helps the skips by itself.** I expected each to remove a part of them.
- **Grants** keep seeders below their caps, which removes the overhead and most drops. Without hysteresis, playing
  viewers keep moving their reservations, and 82% of the skips are newcomers that start late.
- **Hysteresis** stops the oscillation, but by itself it keeps viewers on overloaded seeders.
- **Pooled loss alone is the worst variant.** My explanation is that noise in the loss estimates was the only thing that
  spread the viewers, and with accurate estimates they all agree. With the other two it cuts sender changes to a third.
- **The variation alone proves little.** A seeder that is saturated has a steady share, so `tfrc` scores well on it.

## The remaining variation

| where | maximum | cause |
| --- | --- | --- |
| `herding`, before | 0.39 | Overstated seeders overflowed in the second wave, and one lost 60% of its traffic. Fixed: see [capacity-estimator.md](capacity-estimator.md). |
| `herding` at a scale of 0.1 to 0.25 | 0.06 to 0.32 | A seeder with ten viewers changes by 10% with each one. |
| `match` | 0.43 | A restarted seeder's load rises steadily for about 30 s, because a viewer probes one candidate in 2.5 s. All other seeders stay under 0.06. |
| `repair_storm` | 1.6 | The lossy seeders, whose share falls toward 0 as intended. The others stay under 0.09. |

In `repair_storm`, traffic did not return when the loss ended: 20 s later those seeders sent 6% of their caps, and the
others 85%. Viewers remembered the measured loss for ever. They now forget it when the seeder's block ends.

## Overload

An audit with real processes had found viewers on lossy links skipping without end once newcomers filled the pool. The
viewer's changes of that hour removed it: the audit's six viewers skipped 0 of 258 segments. Established viewers with 4
to 10% loss and 150 to 300 ms skipped 0 of 4,600 segments on eight seeders of 20 Mbit/s at a demand of twice their caps
(five seeds), and 0 of 24,347 in `overload` at a scale of 0.3.

**Not solved: capacity below the established viewers' demand.** Six seeders of 150 to 250 Mbit/s serve 200 viewers, and
one is killed every 7.3 s for 8 s, so utilization alternates between about 0.9 and 1.2. The viewers' circuit breakers
prevent a collapse, but they hold for some seconds after utilization is back under 90%, which violates `recovery`. Sums
over six seeds, of about 67,000 viewer-segments:

| change | skips | violations |
| --- | --- | --- |
| none | 6,002 | 349 |
| no burst allowance from the last 10% of a seeder's capacity | 5,444 | 346 |
| that, and the breaker's backlog decays while the viewer is idle | 4,803 | 334 |
| both, and timeouts tolerate 700 ms of lateness instead of 400 | 3,991 | 250 |
| the decay, the 700 ms, and planning for only the committed rate of a seeder above 92% | 2,929 | 242 |

Ignoring lateness in the breaker more than doubled the skips on four seeds, so the breaker is needed. Admitting playing
viewers up to 92% instead of 96%, and a shorter committed bucket, made no clear difference. I kept only the decay, which
fixes stale state. The others remove no more than a third of the violations, and I did not measure their cost to a pool
that is full but sufficient. [saturation.md](saturation.md) has the cause, and the changes that removed most of them.

## Small seeders

I expected skips from churn and from replication over many hops. A tenth of `scenarios/small_seeders.toml`, with the
publisher's link cut to a tenth too, had none in 92,408 viewer-segments, and 99% of the seeders held each segment within
580 ms. With the whole publisher link and ten times the fault rate per seeder, it had none in 92,737.

What went wrong was the overstated seeders, which dropped 5.3%. A link of 25 Mbit/s with a 20 ms queue holds 50 packets,
so bursts paced at a cap of 100 Mbit/s overflow it at any mean load: one such seeder lost 10% while it sent 7% of its
cap. It also had too few clients for the estimator's minimum of 12 reports a second.
[capacity-estimator.md](capacity-estimator.md) has the changes.

The full scenario, run once at commit 356a0e9 with its own seed, skipped 0 of 1,527,336 viewer-segments. That bounds the
ratio below 2e-6, which is not yet the target of 1e-6. Its overstated seeders still dropped 4.8%, against 1.2 to 1.7% in
a pool of 70 that the publisher feeds directly. I suspect replication bursts, but did not confirm it.

## Seeders below the stream's rate

With caps of 0.3 to 0.6 times the stream's rate, a viewer has eight senders, and each of them two or three viewers. I
expected grants to fragment, or replication to take the capacity. In the pool that I traced, replication was mostly under
3% of the traffic, control 3%, and the grants sufficed. But one of the eight senders always had a backlog of about
400 ms, and the next segment waited for it. The viewer made up the delay at 1.25 times the stream's rate, which caused
the next backlog, and it stayed over a second behind.

Random pools at a nominal 80 to 92% utilization, in which one seeder fails every 9.3 s:

| a segment waits for | runs that break `recovery`, of 120 | of 150 on fresh seeds | skips on those |
| --- | --- | --- | --- |
| all senders | 23 | 22 | 1,324 |
| the first sender | 19 | | |
| the median, which became "four senders" | 8 | 8 | 1,062 |
| that, and a viewer with eight saturated senders replaces one at once | | 9 | 1,143 |

On 160 pools in which the median left 13 failing runs, limiting a viewer's excess to the sender's whole spare capacity
left 11, waiting for three quarters of the senders 17, and shifting load away from a backlog of 50 ms instead of 100 ms
22. I kept none of them.

**Left open then** (see [small-seeders.md](small-seeders.md)). The remaining runs have caps under about 0.55 times the stream's rate, and most a utilization above 80%.
Viewers ask equal shares of their eight senders, so a seeder with two viewers is at 90% while one with a single viewer
is at 50%. A newcomer may find no eight seeders whose spare capacities add up to the stream.

## The first viewers of a new seeder

A viewer acts on a better candidate at 30% of its Welcomes. With 18 viewers and 7 seeders, a restarted seeder waited 0.6 to
6.9 s for its first viewer, and 5 s or more in 9 of 30 simulated seeds. For a candidate under 2% utilization the viewer now
acts at once: 0.5 to 4.1 s. That cannot start a herd, because the first few viewers end the condition.
