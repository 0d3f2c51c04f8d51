# Test day with 3,000 seeders, a standby and a whole match

## Problem

The customer's layout had never worked on real machines ([real_machines.md](real_machines.md)), no real run had lasted
more than a few minutes, and none had used the production commands on separate machines. The machines below are virtual,
differ in speed by up to a factor of 2, and send all traffic through a user-space tunnel. None was excluded or replaced.

## Three sites

`bench/long_match.py` on 24 machines of 2 cores: two publishers in two sites, nine seeder machines in three, and 13 viewer
machines behind 3% loss and 100 to 120 ms, applied by the network. Each run had, in this order: a 10 s split between the
sites, a 1 s pause of all seeders, 25% loss for 3 s, eight busy loops on each seeder machine for 15 s, and the loss of power
in the active publisher's site.

| commit | MTU | seeders | viewers of `load`, skipped | recorded viewers, missing from the source |
| --- | --- | --- | --- | --- |
| 69593a4, with the fix of 8a9ae55 | 1,500 | 18 of 190 Mbit/s | 351, 0 of 75,951 | 13, 0 of 2,886 |
| 4e9f684 | 60,000 | 36 of 140 Mbit/s | 572, 0 of 112,112 | 13, 0 of 2,626 |

Neither had a stall or a violation. In the second, the seeders used 1.7 to 2.3 cores together in every 20 s, so no trigger
raised their work. Its two feeds were 300 ms apart, and the viewers' delay from the encoder followed the active publisher:
4.03 s, then 3.73 s. In the first, the measured delay rose by 90 ms in 160 s under one publisher and returned at the
takeover. That rate is close to NTP's largest slew, and the source and the scorer use different machines' clocks; it was
not traced.

## Rehearsal with 3,000 seeders on 100 machines

Two machines of 8 cores ran the publishers. Each of the other 98 ran about 30 seeders of 60 to 100 Mbit/s and 20 viewers,
for 60 s, with a seeder killed every second and one publisher kill.

| commit | cores | viewer processes each | skipped | violations | longest delay of a viewer process |
| --- | --- | --- | --- | --- | --- |
| 5007e46 | 3 | 1 | 57 of 103,893 | 1 `recovery` | 619 ms |
| 5007e46 | 3 | 1 | 53 of 103,943 | 1 `recovery` | 676 ms |
| 23dde5a | 4 | 10 | 0 of 103,968 | 0 | 178 ms |
| 23dde5a, five machines starved | 4 | 10 | 2,657 on those five, 1 elsewhere | 9, all on those five | 3,746 ms |

- **The publisher is no longer the limit.** The two publishers' processes used 0.4 cores together.
- **The first two runs skipped at the takeover**: all 110 skips were of its three segments, and 107 were `late`.
  After a takeover, each machine's 30 seeders fetch over a second of media at once, and its run queue went from 5 to 20.
  The one process that hosted 20 viewers had the CPU weight of one seeder. The [release guard](release-guard.md) cannot
  help with a delay that the viewer has never seen before. The first guess, page faults while the seeders' windows fill,
  was not the cause: no machine skipped in that period. The third run changed the commit, the cores and the viewer
  processes together, so it does not show which of them was necessary.
- **A slow machine harms its own viewers.** In the last run, five machines with 5% of the seeders had 200 busy loops for
  40 s, which included the takeover. The other 93 machines' viewers skipped 1 of about 99,000 segments. On the starved
  machines, processes stood still for seconds: four skips were reported 1.2 s late, four viewers broke `recovery`, and one
  segment was handed over 408 ms late. The checker reads the clock again at the hand-over, so a preemption after the
  viewer's own check explains that one; it was not traced.
