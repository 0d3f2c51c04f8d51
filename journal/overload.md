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

## Restarts, crowds and stalls

At eae6ca3 a restart of *shared* broke `recovery` about 2,000 times. Counters for each quarter of a second showed why.

- **The first capacity estimate refused the former viewers.** A new seeder spends its time on Resets and on its window, so it
  measured 170 of its 760 Mbit/s, and needed 5 s to correct that.
- **A saturated seeder answered no Hello.** It read 16 per iteration from a full queue, so each was over 500 ms old and was
  dropped. This had hidden the gain of reading more Hellos, below.
- **One viewer sent over 30 Hellos for its 4 connections.** A Welcome did not say that the CPU is short, so a new connection had
  the timeouts of an idle pool.
- **A pause of 1 s cost 22 requests per viewer,** which added 0.6 s to the backlog.
- **Statuses of bursts never had the predicted backlog,** because the scheduler cleared its state while it sent.

Each row removes one change from a version with all of them. Figures are sums of two seeds unless the row says otherwise.

| without | case | with | without |
| --- | --- | --- | --- |
| admitting playing viewers before the estimate has settled | *shared* restart, 4 seeds | 11 | 788 |
| answering Hellos up to 3 s old, with their age in the Welcome | *shared* restart | 0 | 579 |
| shorter batches of bursts while Welcomes lead to connections | the same; startup p99 of a crowd | 0; 3.7 s | 129; 5.0 s |
| a long timeout for the Hello after a Reset | *shared* restart | 0 | 59 |
| keeping the senders that reconnect | the same | 0 | 17 |
| one Welcome for a client's queued Hellos | *lossy* crowd, startup p99 | 5.9 s | 6.6 s |
| one copy of an opening request | the same | 5.9 s | 6.4 s |
| a queue of Hellos raising the advertised utilization | the same, earlier | 6.5 s | 9.7 s |
| dropping the Hellos that arrived in a stall | *lossy* pause of 1 s | 20 | 1,126 |
| one request per sender and 600 ms while all are silent | the same | 20 | 3,493 |
| keeping jobs for 1.2 s while all are silent | the same, 7 seeds | 29 | 59 |
| a window of 600 ms | the same, 7 seeds | 29 | 55 |
| catching up at 1.5 times the fair share | *lossy*, 25% of the seeders' bursts lost | 62 | 99 |
| keeping lossy senders in a backlog | *shared*, the same | 0 | 17 |
| waiting at once when two saturated senders shed | *lossy* hog, skips after 3 s, mean | 315 | 422 |
| taking the core's share from the last 300 ms if that is higher | *shared* hog, the same | 153 | 208 |
| shedding new sessions above 105% | *shared* 3 C, one seed, those watching | 0 | 2,245 |
| shedding again after a small deficit, with fewer Hellos | *lossy*, half of the CPU, 3 seeds | 972 | 3,443 |
| a lossy viewer giving up the segment after a skip | *lossy* pause of 2 s, 3 seeds | 7,202 | 15,068 |

Faster catch-up and more copies made lossy pools metastable at 83%: with a queue of 1 s, last-round repairs took a fifth of the CPU.
A pause of 1 s then skipped 1,867 on seven seeds. Fewer copies above a backlog of 700 ms made that 75, and the fair share
above 600 ms made it 58. Both are kept, the second at 700 ms and only for lossy links: on clean ones it raised the skips of eight
restarts from 34 to 580.

### Results

Simulated at d233d66, seeds from 101. A viewer counts one violation for each of its senders. A seeder of 0.03 cores needs over
2 s of CPU time for its window after a restart.

| pool | case | seeds | skips per run | seeds that broke `recovery` |
| --- | --- | --- | --- | --- |
| *shared*, 892 viewers, 84% | restart (without deferred spare copies) | 20 | 0 to 54, median 4.5 | 0 |
| | pause of 1 s | 20 | 0, once 1 | 0 |
| | pause of 5 s | 10 | the last after 2.4 to 4.0 s | 0 |
| | hog | 10 | the last after 5.4 to 7.1 s | 0 |
| | loss | 10 | 0 to 6 | 0 |
| | half of the CPU | 10 | 0 to 40 of the oldest 0.3 C | 0 |
| | 0.7 C in 1 s; 0.85 C | 10 | startup p99 3.6 to 4.1 s; 6.9 to 7.8 s | 0 |
| 8 seeders of 0.03 cores, lossy links, 612 viewers at 83% | takeover at 60%; at 83% | 20 | 0; 0 to 2 | 0 |
| | pause of 1 s at 69% | 20 | 0 to 9 | 1, for one viewer |
| | at 82% | 20 | 5 to 21 | 18, with up to 28 violations |
| | restart (without deferred spare copies) | 20 | 1,653 to 2,341 | 20, with up to 1,948 |
| 8 of 0.125 cores, lossy links, 2,805 viewers at 82% | pause of 1 s at 67% | 6 | 3 to 22 | 1, for one viewer |
| | at 82% | 6 | 14 to 76 | 6, with up to 80 |
| | restart | 6 | 12 to 41 | 6, with up to 24 |

One run of 200,000 viewers (d233d66; 60 seeders of 0.95 cores, clean links, 100 s) had all triggers in turn. It was sized for 83% CPU
but ran at 91%, above the 90% up to which viewers are admitted, so about 2,700 viewers were waiting throughout, and it does not
test the targets. It skipped 2,863,840 of 18,678,487, with 9,103 `recovery` violations and no other.

| trigger | result |
| --- | --- |
| pause of 1 s | Under 200 more viewers stopped playing. |
| 25% loss for 3 s | Half of the viewers stopped, and 10% had not returned 20 s later. |
| restart, 11 s after the loss | The number of playing viewers fell by under 1,000. |
| pause of 5 s | 97% played 3 s later. |
| hog for 5 s | 29% played at the worst, and over 99% did 9 s after it. |
| all leave and rejoin | 84% played after 3 s, and 96% after 10 s. |

Real processes at d233d66, three runs on an otherwise idle machine of 32 virtual cores, five pools at a time: `bench/overload.py`
with `--send-delay-steps 1500`, and with `--send-delay-steps 4500 --seeders 4`. The audiences whose skips it counts reported no
violation. f2dcd1d, with C = 1,226, played 0.8 C at 0.8 C and nothing from 1 C on, in three runs.

| case | figure | six seeders on one core, C = 1,931 | four with a core each, C = 3,524 |
| --- | --- | --- | --- |
| 1 C | playing / C | 1.00, 1.00, 1.00 | |
| 1.5 C | the same | 0.98, 0.97, 1.00 | 0.85, 0.91, 0.82 |
| 3 C | the same | 0.98, 0.93, 0.94 | 0.92, 0.90, 0.82 |
| 10 C | the same | 0.88, 0.92, 0.83 | 0.848, 0.848, 0.83 |
| up to 3 C | skips of those watching | 0 of about 41,500 in each | 0 of about 75,000 in each |
| 10 C | the same | 0, 15, 0 | 0, 0, 70 |
| any demand | longest commit delay | 49, 41, 57 ms | 16, 14, 15 ms |
| pause of 1 s at 70% | skips; CPU back | 0 of 103,657; 2, 6, 3 s | 0 of 193,729; 3, 3, 3 s |
| pause of 5 s | last skip; CPU back | 3, 2, 2 s; 4, 6, over 13 s | 3, 3, 3 s; 10, 9, 5 s |
| restart | skips; last skip; CPU back | 0, 0, 6 (at 91% CPU); 4.8 s; 4, 7, 11 s | none after it; 7, 5, 5 s |
| loss | skips; last skip; CPU back | 608 (at 100%), 1, 507 (at 89%); 13, 0, 12 s; 0, 9, 11 s | 19, 153, 18; 3, 16 or more, 4 s; over 13, over 13, 9 s |
| hog, at 84 to 91% | last skip; CPU back | 7.9, 8.9, 11.9 s; 5, 5, 13 s | 9, 11, 10 s; 1, over 13, 1 s |
| rejoin of 0.85 C | startup p99; skips | 7.2, 7.3, 11.5 s; 91, 240, 1,813 | 7.4, 3.8, 9.2 s; 291, 0, 920 |
| 0.7 C in 1 s | startup p99 | 4.1, 4.4, 5.8 s | 5.7, 5.6, 6.0 s |
| half of the CPU | first waiting viewer; last skip after its return | 2.3, 2.4, 2.4 s; 3.4, 3.4, 4.4 s | 1.6, 1.5, 1.6 s; 8.5, 8.5, 7.5 s |
| | skips of the oldest 0.3 C | 128, 19, 0 of about 28,300 | 0 of about 51,000 in each |
| token flood | startup p99 of the other token | 8.8, 7.8, 7.2 s | |
| rebalancing | points apart after 30 s | 9, 10, 4 | |

Two dedicated restarts had 25 and 69 skips before the trigger, while their audiences joined. The other token of a flood starts later
than in two of the three earlier runs; the cause is not known.

600 seeders on six cores (`--seeders 600 --upload-cap-mbps 400 --cases pool_restart`) take 89% of them without viewers. 30 s after a restart,
180 accepted viewers. A profile had 25% in signature checks and 23% in the kernel's clearing of new pages, and seeders opened 8,000
connections a second to replace lagging peers. With deferred spare copies all accepted after about 36 s. With slower replacement too, 27 did after
30 s, but that run's cores were already full before the restart. Each is one run, on a busy machine, and neither change is kept.

## What failed

- **Serving lossy viewers earlier,** by a repair duration in the request. At the full duration, near viewers reached their deadlines
  instead: 576 skips in three restarts against 80. At a fifth it was 115 against 126 in twelve.
- **Letting repairs in a range pass the queue** raised five restarts from 57 skips to 1,707, because the bursts took later segments along.
- **Two copies of each request** in a long backlog collapsed the pool: 6,806 skips against 34.
- **Deferring spare copies** after a restart lowered the skips of 20 restarts of *shared* from 181 to 17, but broke `replication` in 8 of
  20 with seeders of 0.03 cores: spare copies also stand in for late required ones.
- **Refusing new viewers during any backlog** doubled the late skips after a hog. Faster retries of shed viewers, smaller surveys and
  fewer announcements gained nothing.
- **Removing changes that each seemed needless** brought 300 skips back to a restart, because several of them covered the same cause.
- **Spacing a viewer's requests** by the reported backlog helped after a loss episode on one seed, but delayed repairs:
  a pause of *lossy* at 0.7 C skipped 82 and 63 instead of 31 and 40.
- **Slower polls** of silent senders raised the skips of a loss episode from 69 to 1,142.
- **Backing off after six unanswered Hellos** left one viewer in 100 waiting for 10 to 19 s on three seeds of `worst_link`,
  where one run of losses took them all. With 36, none did, and the goodput at 10 C fell by under 0.01 C.
- **Fewer refusals** at 10 C changed the goodput by under 0.01 C.
- **More handshakes alone** did not help a simultaneous restart of seeders on one core. With 1,785 viewers it skipped 2,123
  and 2,374; without the budget for Welcomes 2,148 and 2,393; and with four times the Hellos per iteration 2,224 and 3,463.
- **The benchmark's send delay** first applied to all of a seeder's messages. At about 40 us each, the uplink probes
  measured a link of 250 Mbit/s. It now applies only to messages to viewers.
