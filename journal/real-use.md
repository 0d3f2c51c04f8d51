# Admission follows real use

Grants counted a model: media packets at the mean rate of 16 segments. This entry has the changes that tie admission to what a seeder sends.
Figures are simulated, with six seeders and seeds 1 to 4 or fewer, unless they say otherwise.

## Where the cap went

Shares of one seeder's cap of 20 times the stream's rate, in a full pool with 0 to 10% loss:

| stream | granted | media | Statuses after bursts | lone Statuses | Welcomes and the rest | sent |
| --- | --- | --- | --- | --- | --- | --- |
| 4 Mbit/s, 1 s | 85% | 85% | 0.4% | 0.1% | 1% | 86% |
| 500 kbit/s, 1 s | 91% | 90% | 1.4% | 1.8% | 3% | 96% |
| 500 kbit/s, 100 ms | 96% | 81% | 4.5% | 7% | 5% | 98%, the pacer's limit |
| 200 kbit/s, 100 ms | 96% | 76% | 6.7% | 8% | 6% | 98% |

Every viewer had its grants, so none asked for shedding, and the skips never ended.

## The overhead is measured

The seeder measures it, because viewers of 0.4.0 would not reserve it, and no viewer knows the Welcomes for the others.

| version | skips of 43 early viewers at 500 kbit/s and 100 ms | what else happened |
| --- | --- | --- |
| None | 3,254 of 19,010 | |
| All overhead above 2%, as one ratio to the grants | 0 | A crowd's Welcomes were extrapolated from a nearly idle seeder, so 3 of 100 viewers of a pool at 91% never started. Statuses to seeders shrank the grants of a pool with tiny caps. |
| Only viewers' Statuses as a ratio, Welcomes as a rate | 6, 8 | The openings after a restart still cost 2.6% of the capacity for 15 s. |
| The lower of two intervals, a slow gain for Welcomes, nothing under 3% and all from 6% (kept) | 0, 0 | Ordinary streams get the same grants as before. |

A viewer also reserved 400 kbit/s for any stream. It now reserves 50 kbit/s for each sender in a full pool. That admits 202 viewers of a 30 kbit/s stream instead of 113.
The old floor stays in other pools, because it lets a viewer follow a rise from a still picture.

## The later sessions bear a deficit

While a playing viewer lacks grants and bursts wait for the cap, a seeder delays each session by its rank in age. Skips after a doubling of the bitrate, and while one of six seeders is absent for 15 s:

| change, each with the previous ones | doubling, the 14 earliest | absence, all 32 | absence, the worst viewer |
| --- | --- | --- | --- |
| None | 21, 19 | 12, 8 | 2 |
| A delay of up to 1 s | 15, 14 | 17, 12 | 5 |
| A viewer whose jobs do not wait is not told that the seeder is saturated | 11, 11 | 6, 8 | 6 |
| The earliest sessions' bursts count less against their grants | 2, 1 | 5, 6 | 6 |
| A delay of up to 2 s | 0, 2 | 26, 22 | 8 |
| A delay of up to 0.6 s, and the conditions below (kept) | 3, 5 | 1, 2 | 2 |

The order alone gained little, because a viewer limits itself to its grants when it sees saturation. A long delay wastes the earlier viewers' buffers, which absorb a short deficit.

- The first condition for a deficit was a utilization over 95%. It passed in the simulator, and the four earliest viewers still skipped 0 to 3 segments in one run on real processes.
  I suspect the reserve, which only real processes close after a shedding. With partial grants as the condition and a delay of 1 s, they skipped none in two runs.
- Partial grants also follow a restart of the pool, where the order raised the late skips from about 55 to 85 and more. They now count only on connections that are 8 s old.
- After a shedding, the order made the latest remaining viewers skip for 5 s more, so it then pauses.
- Earlier viewers asked each sender for all that they lacked, got twice their demand, and made 24 viewers lose their grants where 14 had to. Viewers of middle age then waited while the latest played.
  Just after a shedding, a viewer now gets only the rate that it requires.
- Letting a viewer ask for shedding before it is late changed nothing, and was removed.

**Cost.** In a burst of twice the bitrate for 6 s, the 30 viewers skip 56 segments as before, but the latest skip up to 4 instead of 3, and the 14 earliest 10 instead of 27.
`BurstOfTheBitrateShedsNoViewer` permitted three to each, 90 in all. It now permits five to each, 17 to the earliest together, and 66 in all. No delay that I tried, from 0.45 s up, kept all at three.

**Open.** With the kept values, the four earliest viewers skipped 3, 0, 0 and 1 segments after a rise of 40% in four runs on real processes, on an overloaded machine. The one skip that I timed
was of a segment from 8 s after the rise, just before the shedding. Once the later sessions' queue exceeds 0.6 s, the earliest wait too. A delay of 2 s times the cube root of the rank would lengthen only their lead, and is untried.

The remaining skips of the earliest viewers need a delay of 2 s, which doubles or triples the skips of a short deficit. A delay that follows the size of the deficit is untried.

## Skips are the last evidence

No model covers every cause, so a viewer that has kept skipping for 20 s behind saturated senders waits, whatever its grants. One that was shed does so after 3 s.

**Open.** A viewer that has lost its grants without being shed can skip for 20 s without a reason in its log, because each small offer restarts the timer of its deficit. In `FaultyStreamYieldsTheCapacityForAFailover`, viewers of the faulty
stream that were never told to wait skipped 163 and 138 segments. Treating under half of the stream's rate at full seeders like a shedding left 43 and 27. It was measured together with the attempt in
[shed-viewers-return-late.md](bugs/shed-viewers-return-late.md#still-open-beside-a-waiting-crowd), and is not kept because the other tests did not run with it.
