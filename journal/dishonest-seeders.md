# Taking the traffic from a dishonest seeder

## Problem

A seeder that corrupts, withholds, replays or lies must lose 90% of its traffic within 5 s. In the audit a corrupting one
kept 11%. The simulated test measured only the period from 5 to 10 s, in one pool. Its viewers do leave in time, but the
emptied seeder then has the best score, and every other viewer tries it once. What it keeps is the rate of those trials
times the packets that each takes.

## Measurements

Simulated, seeds 1 to 3, in three pools: 8 seeders with 21 viewers, 40 with 80, and 20 with 100, which is the worst. Each
figure is the largest share of the former traffic in any 5 s period from 5 to 45 s after the change. A liar that
"conceals" reports no load, no loss and no corruption. No run had a skip.

| seeder | before | after |
| --- | --- | --- |
| corrupts 100%, 5% | 3.2%, 5.6% | 0% |
| corrupts 1%, 0.2% | 17%, 89% | 0% |
| corrupts 0.1% | not run | 17% in the first period with 21 viewers, 3.4% in the larger pools |
| corrupts 100%, 5%, 2% and conceals | 3.2%, 4.9%, not run | 1.4%, 3.3%, 7.2% |
| corrupts 1%, 0.2% and conceals | 18%, not run | **15%, 66%** |
| withholds all, half, a quarter and conceals | 14%, 15%, 36% | 2.1%, 3.4%, 6.9% |
| withholds all and claims a backlog | 11% | 6.8% |
| replays old segments and conceals | 15% | 2.0% |
| has a link of 1 Mbit/s and conceals | 13% | 6.2% |
| has a clock that is 60 s ahead or 3 s behind | 0.5% | not run |

On real processes, the audit's `corruption` scenario with seeds 101 and 102 had 0% in every period, and at most 4.2% with
seed 202 on a later commit. `overstate_capacity` with seed 202 kept 12% in one run and 5.7 to 9% in another: its link still
carries 50 packets a second, which is enough for one viewer or for several trials. That is not fixed.

## What each change does

| change | effect |
| --- | --- |
| A new sender starts with an eighth of a share. | The rows that conceal: a trial ends after fewer packets. |
| Leaving viewers report corruption, and the seeder advertises it. | The first three rows. One viewer gets 100 packets a second from a sender, so alone it needs 5 s on average to see 0.2%. |
| A sender that claims a backlog and fails most jobs is replaced. | From 10% to 6.8%. The claim kept its jobs from counting as lost for up to 9 s. |

## What remains

A seeder that corrupts 1% or less and conceals the reports regains traffic, because a trial cannot end before its first
corrupt packet, whatever its share. It costs its viewers one repair each. Fewer trials would help, but a viewer cannot tell
that seeder from one that has just restarted and should take load within seconds.

## Wrong guesses

- Counting a backlogged sender's missing packets changed nothing: its first failed job makes the viewer reassign the rest,
  so it yields about 10 samples a second. Jobs are counted instead.
- Viewers first did not retry a seeder that advertised corruption. A pool of four then stayed at three senders for 10
  minutes after the fault had ended.
