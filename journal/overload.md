# Overload of the seeders' CPU

## Problem

At f2dcd1d a seeder's capacity was its byte cap. When the CPU ran out first, viewers took the delay for failure and sent
more messages, and the overload outlasted its cause. [simulator-cpu.md](simulator-cpu.md) reproduces those collapses.

C is the audience that fills the CPU. The simulated pools have C of about 1,050, and 0.85 C viewers unless a row says otherwise:

| pool | seeders | links |
| --- | --- | --- |
| shared | 6 with `cpu_cores = 0.3` and a share of 16.67% | clean, 4 to 10 ms |
| lossy | 12 with `cpu_cores = 0.03` | 0 to 10% loss, 20 to 280 ms |
| capped | as lossy, with `cpu_cores = 0.036` and caps of 450 Mbit/s, which bind just before the CPU | the same |

Figures are simulated skips, of 20,000 to 32,000 viewer-segments, one for each seed. The scheduler changed between the
tables, so only figures of one row or table compare.

## The first design

3d41464, 7b34333 and ee0467c added the following together. Their separate gains were not recorded.

- Three receive queues, with replication first and Hellos last.
- A capacity from the send rate per running time, and the share of a core that the thread gets. It is kept through a
  saturation, because that saturation's polls would lower it and shed too many.
- One shedding order for all seeders, budgets for refusals and lone Statuses, and the lowest priority for new sessions.
- A flag in the Status that makes viewers add the pool's backlog to their timeouts, and budget their probes.

On real processes, six seeders on one core with C = 3,400, that ended the collapses, but not the skips: they lasted for
5.5 s after a pause of 5 s, 10 s after a CPU hog or a restart, and over 19 s after 3 s of loss.

## A tight cap still collapsed

All tests had caps far above the CPU. With caps near it, a late thread empties the pacer's 8 ms bucket in every call, and
took that for its rate limit. A rate-limited seeder sends each waiting viewer ten backlog notices a second, which cost as
much as the media, so the thread stayed late for good. Twelve real seeders on one core, with caps of 1.6 Gbit/s and 2,660
viewers, skipped 40,869 of 88,643 segments, and 0 of 88,247 with a first version of the changes below.

| *capped*, 0.7 C, pause of 1 s | skips |
| --- | --- |
| none | 8,456 |
| A call that is 8 ms late counts as a CPU backlog (kept) | 484 |
| No notices while the Status says that the CPU is short (kept) | 156 |
| Both, and the CPU counts as scarce below twice the cap | 82 |
| Both, and it counts as scarce for 2 s after a saturation (kept) | 88 |

The last two are equal here, but with 12 seeders in time slices of one core they skipped 2,381 and 76.

## After a long pause

*Shared*, pause of 5 s, of which 3,600 to 4,500 skips are the pause itself. Each row removes one change.

| without | skips | `recovery` violations |
| --- | --- | --- |
| nothing | 4,516, 4,460 | 0, 0 |
| discarding requests older than 1.5 s, whose decoding took 1.3 s | 6,012, 5,555 | 1,238, 980 |
| frozen shares: each sender was asked for those of the senders suspected before it, up to 1.55 times the real demand | 4,782, 4,413 | 5, 0 |
| priority for a Status after 1 s of silence | 4,835, 4,498 | 0, 0 |
| resuming at the live edge | 4,476, 3,581 | 104, 0 |

The simulator charges a discarded request 40% of a decoded one, which is an assumption. The Status priority matters most
at a takeover, from 355 skips to 9: a viewer that was last in one sender's queue was last in all, and learned of the new
epoch 1.6 s late. Resuming at the live edge costs up to one segment, and ends the skips sooner.

## Loss at the seeders

25% loss for 3 s raises the work by a third, so the pool is really overloaded, but only briefly. Shed viewers need 5 to
10 s to return, which costs far more than the backlog. Each row adds to the last kept one.

| change | *shared* | *lossy* |
| --- | --- | --- |
| shed at a deficit of 400 ms | 1,531, 1,458 | |
| at 900 ms; when half of the CPU goes, the oldest viewers then skip 34 and 4 instead of 2 and 0 | 115, 139 | |
| at 400 ms only if the demand is 1.25 times the capacity, otherwise at 1 s (kept) | 115, 139 | 1,790, 2,386 |
| evict a lossy sender only for an offer of the last 500 ms (kept) | 88, 50 | 106, 166 |
| and only for a seeder below 80% | 41, 27 | 127, 991 |

Viewers had given up a lossy sender for a stale offer, were refused, and then returned their other grants too.

## Lossy links

A takeover at 81% left all viewers 1.3 s behind. With few rounds left, each repair had its own request, burst and
copies, and those kept the pool exactly that far behind. *Lossy*, publisher killed:

| change | skips |
| --- | --- |
| none | 3,521, 2,903 |
| one copy of each request (kept) | 1,065, 1,023 |
| two copies | 1,571, 1,566 |
| one, and one copy of each repair but four in the last round (kept) | 770, 800 |
| and a higher catch-up rate for worse links | 981, 981 |
| and a larger reserve before a segment is begun | 717, 656 |

After the takeover itself became cheaper, two of four seeds still did not recover:

| change, on those two | skips |
| --- | --- |
| none | 1,977, 2,525 |
| no copies whenever the CPU is short, not only in a backlog | 1,761, 1,982 |
| skip a segment that the backlog leaves no reserve; the other two seeds rise from 68 to about 200 | 711, 704 |
| 150 ms more before a queued job is moved | 1,728, 1,396 |
| repairs wait up to 400 ms, and join the next range | 166, 177 |
| the last two (kept) | 118, 137 |

On three fresh seeds, the kept pair turned 62, 59 and 1,643 into 29, 24 and 122.

## Rebalancing

Six real seeders on one core stayed about 30 points apart after two returned. A thread that shares a core reports only a
part of its utilization, so the threshold of 10 points was too coarse. With a fifth of the sender's utilization, at least
4 points, they were 7 and 6 points apart after 30 s.

## Real processes

`bench/overload.py --send-delay-steps 1500`, six seeders on one core, C of about 2,000 (1,081 at f2dcd1d). The first three
runs are of 1a0e35b. The machine's load average reached 160 during them, which slowed the seeders' core and at times
starved the viewers. The fourth has b952604's change, and its viewers had three cores of their own.

| case | figure | three runs | fourth |
| --- | --- | --- | --- |
| 1 C | playing / C; skips of about 43,000 of those watching | 0.90, 0.88, 0.70; 1,469, 0, 3,661 | 0.96; 0 |
| 1.5 C | the same | 0.89, 0.89, 0.75; 0, 1, 872 | 0.95; 0 |
| 3 C | the same | 0.99, 0.74, 0.89; 0, 2,114, 2 | 1.00; 0 |
| 10 C | the same | 0.96, 0.44, 0.80; 0, 7,006, 0 | 0.82; 0 |
| any demand | longest commit delay | 41, 60, 59 ms | 43 ms |
| pause of 1 s | skips | 0 of 88,807 | |
| pause of 5 s | last skip | 16 or more, 2.0, 3.0 s | 2.0 s |
| hog | last skip | 16 or more, 6.8, 16 or more | 9.9 s |
| loss | last skip | 13.0, 9.0, 10.9 s | 7.0 s |
| restart | last skip | 9.9, 12.9, 16 or more | 16 or more |
| rejoin | startup p99 | 12.0, 6.4, 8.7 s | |
| 0.7 C in 1 s | startup p99 | 6.2, 5.5, 8.2 s | |
| token flood | startup p99 of the other token | 5.5, 5.6, 8.2 s | |
| half of the CPU | first waiting viewer; last skip after its return | before it, 1.6, 2.6 s; 5.4, 7.4, 11.5 s | |
| rebalancing | points apart after 30 s | 10, 10, 11 | |

f2dcd1d played nothing from 1 C on, in one run. The triggers aim for 85% CPU, but began at 83 to 100%. The first run at
1 C skipped with no sign of starved viewers, and its cause is not known.

Four seeders with a core each (`--send-delay-steps 4500`, C = 2,674) have one valid run of four cases, from shortly before
9e4553b: 1.07 C played at 3 C with 0 of 57,920 skipped; a restart skipped 0 of 39,861; skips ended 4.0 s after the loss;
and 0.7 C had a startup p99 of 5.1 s. A later series was ended after five cases, at a load average of 457: in four of them,
viewers skipped before any trigger.

## What failed

- **Spacing a viewer's requests** by the reported backlog helped after a loss episode on one seed, but delayed repairs:
  a pause of *lossy* at 0.7 C skipped 82 and 63 instead of 31 and 40.
- **Slower polls** of silent senders raised the skips of a loss episode from 69 to 1,142.
- **Backing off after six unanswered Hellos** left one viewer in 100 waiting for 10 to 19 s on three seeds of `worst_link`,
  where one run of losses took them all. With 36, none did, and the goodput at 10 C fell by under 0.01 C.
- **Fewer refusals** at 10 C changed the goodput by under 0.01 C.
- **A simultaneous restart** of seeders on one core is not limited by the handshakes. With 1,785 viewers it skipped 2,123
  and 2,374; without the budget for Welcomes 2,148 and 2,393; and with four times the Hellos per iteration 2,224 and 3,463.
- **The benchmark's send delay** first applied to all of a seeder's messages. At about 40 us each, the uplink probes
  measured a link of 250 Mbit/s. It now applies only to messages to viewers.
