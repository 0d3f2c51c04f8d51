# Taking the traffic from a dishonest seeder

## Problem

A seeder that corrupts, withholds, replays or lies must lose 90% of its traffic within 5 s. In the audit a corrupting one
kept 11%. The simulated test measured only the period from 5 to 10 s, in one pool. Its viewers do leave in time, but the
emptied seeder then has the best score, and every other viewer tries it once. What it keeps is the rate of those trials
times the packets that each takes.

## Local trials and the seeder's own word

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
carries 50 packets a second, which is enough for one viewer or for several trials.

| change | effect |
| --- | --- |
| A new sender starts with an eighth of a share. | The rows that conceal: a trial ends after fewer packets. |
| Leaving viewers report corruption, and the seeder advertises it. | The first three rows. One viewer gets 100 packets a second from a sender, so alone it needs 5 s on average to see 0.2%. |
| A sender that claims a backlog and fails most jobs is replaced. | From 10% to 6.8%. The claim kept its jobs from counting as lost for up to 9 s. |

## Verdicts and distrust

A trial cannot end before its first corrupt packet, so each viewer costs 1,000 packets at 0.1%, whatever its share. Only
shared evidence helps, and it must not pass through the seeder. A pool of four showed a second gap: viewers with no
replacement gave a lossy sender its full share.

Simulated with `LyingSeeder`, seeds 101 to 110, which were not used in development. The pools have 4 seeders and 20 viewers,
8 and 21, 40 and 80, and 20 and 100. Each row gives the largest share in any 5 s from 5 to 45 s after the change, and how
many of the 40 runs exceeded 10%. No run had a skip or a violation.

| seeder | before | after |
| --- | --- | --- |
| corrupts 1% and conceals | 32%, 19 | 4.1%, 0 |
| corrupts 0.2% and conceals | 80%, 40 | 6.4%, 0 |
| corrupts 0.1% and conceals | 120%, 40 | 6.0%, 0 |
| corrupts 0.1% | 68%, 11 | 5.9%, 0 |
| corrupts 0.05% and conceals | 186%, 40 | **36%, 8**; at most 6.4% after 10 s |
| withholds all or half, and conceals | 6.8%, 0 of 80 | 4.1%, 0 of 80 |
| withholds all and claims a backlog | 13%, 6 | 3.7%, 0 |
| withholds a quarter and conceals | 101%, 12 | 5.7%, 0 |
| withholds a sixth and conceals | 100%, 31 | **13%, 3** |
| withholds an eighth and conceals | 111%, 40 | **29%, 31** |
| passes 50 media packets a second and conceals | 11%, 2 | 4.8%, 0 |
| has a link of 1 Mbit/s and conceals | 10.0%, 1 | **10.1%, 1** |

At 0.05%, seeds 201 to 205 were worse: 8 of 20 runs exceeded 10%, and the latest verdict came after 13 s. At 0.1%, none of
100 further runs did (seeds 201 to 205 and 301 to 320), with at most 8.9%.

With 300 seeders, most of which send a heartbeat a second, and 500 viewers, a seeder that corrupted 0.2% got its verdict
after 0.7 to 3.4 s and then no traffic (three seeds). In a fourth it had no viewers at first, and served 1,900 packets until then.

| audit scenario, on real processes | before | after |
| --- | --- | --- |
| `conceal_corruption` (0.5%) | 2 of 3 runs failed, with up to 21% | 0 of 6, at most 2.3% |
| `overstate_capacity` | 2 of 6, up to 13% | 0 of 12, at most 6.2% |

| change | effect by itself (seeds 1 to 5, unless stated) |
| --- | --- |
| Verdicts, and a 32nd of a share for a reported or avoided sender | The rows on corruption. |
| The same share for a sender whose long-term loss is 7% above the others' | A quarter withheld: from 100% to 6.1%. A claimed backlog: from 12% to 3.2%. |
| Also if its recent loss has been for 2 s | An eighth withheld: from 103% to 25%. |
| A new sender's small share is one burst, not four | 50 packets a second (seeds 101 to 110): from 9.5% to 4.8%. Without it, 2 of 12 runs of `overstate_capacity` still failed, with up to 12%. |

Costs: of 800 scenarios of `bench/search_scenarios.py` from seed 710001, 44 broke a promise before and 38 after the first
three changes. Of 400 from seed 720001, 18 did without the last one and 19 with it. Overhead and requests changed by under 2% of
their values in four scenarios with lossy links. One seeder core served 2,560 viewers (2,430 to 2,620) before and 2,590 (2,430
to 2,820) with verdicts and receive timestamps, in four alternating runs of `bench/capacity.py`.

### Options that failed

- **Verdicts on loss too.** They held a seeder that withholds a quarter to 2.6%, but arose in 101 of 400 searched scenarios,
  in which no seeder lies. Many of those had only pauses, restarts or lossy home links. Distrust needs no third party.
- **Counting reporters, if any two seeders had forwarded one of them.** One seeder could then invent all reporters but its own
  viewer. Each report now needs two forwarders.
- **A threshold that the reporter states.** A liar always states 2. The accused seeder's own utilization lets it raise the
  threshold instead, and adds a byte to every heartbeat, so the forwarders state theirs.
- **Seeder tags of 32 bits.** A corrupting seeder could search for an address whose tag is that of an honest one.
- **One burst for a distrusted sender too.** A sixth withheld rose from 12% to 30% in the pool of four.

### What remains

- Below 0.1% of corruption, a sixth of the viewers need over 3 s to see one corrupt packet each. A verdict on one viewer's
  word would be faster, and would let any viewer move any seeder's load.
- A viewer needs about 100 packets to tell a withheld eighth from a lossy path, and every new viewer spends them. Under 7%
  is a lossy path, by definition.
- A link that carries a tenth of the former traffic keeps about that.
- Verdicts need a publisher, two other senders, and viewers at two addresses.

## Wrong guesses

- Counting a backlogged sender's missing packets changed nothing: its first failed job makes the viewer reassign the rest,
  so it yields about 10 samples a second. Jobs are counted instead.
- Viewers first did not retry a seeder that advertised corruption. A pool of four then stayed at three senders for 10
  minutes after the fault had ended.

## What the review found

| defect | change |
| --- | --- |
| A forwarder was identified by its advertised endpoint, so one seeder could confirm its own reports. | By the validated source, and relayed heartbeats forward nothing. |
| 256 invented reports evicted all evidence against their sender. | 16 unconfirmed reports for each forwarder, and unconfirmed ones go first. |
