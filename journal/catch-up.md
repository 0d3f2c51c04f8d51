# Catching up after an outage

All figures are simulated, unless stated.

## Problem

Many `recovery` violations followed the return of a cut-off publisher or of most of the pool. Counting the packets of each
sender in 50 ms steps showed the publisher's link idle, or busy with old segments, while viewers waited.

| symptom | cause | remedy |
| --- | --- | --- |
| Nothing moves for 100 to 250 ms. | Heartbeats backed off to 250 ms, and the connection was dropped after 2 s and reopened only after a reply. | Fed seeders probe faster, and poll the connection at the same time. |
| The last seeder has a segment 600 ms after the first. | The first peer to announce a part was asked for it, however small, and repairs never went back to the publisher. | Small peers are not asked for what the publisher holds. |
| The newest segments take 2 s after a restart of the pool. | Spare copies filled the 40 job slots that the newest segments could use, so those went to peers. | Spare copies get fewer slots. |
| They still take 1.2 s. | Required copies go first, and partial member tables made seven seeders take each one. | The newest go first if the link has time for both, and queued jobs lose a priority that no longer applies. |
| Three parts of the segment that the outage interrupted come 500 ms late. | The publisher had sent their standing jobs into the outage, and a Status lists only eight sent jobs. | The jobs of a silent publisher are withdrawn. |
| A slow publisher feeds too many seeders after a pause. | One long segment lowered the measured stream rate. | A segment counts with at most 1.5 times the mean duration. |

A fixed probe interval of 50 ms doubled the heartbeats of a pool of 500 during a pause, so it grows with the number of fed
seeders. A restarted seeder waits for three segments, not four: the fourth is past the default deadline.

## Results

Times are from the end of the fault until the commit of the last delayed segment, and until the last seeder has the
newest three. They are medians of 8 seeds in ms, at 50% utilization. The remedies were measured together, and with
changes to the viewer.

| fault | seeders, Mbit/s | commit before, after | spread before, after | worst spread before, after |
| --- | --- | --- | --- | --- |
| publisher cut off for 2.7 s | 10 of 18 | 335, 136 | 657, 150 | 814, 181 |
| publisher paused for 2.7 s | 10 of 18 | 87, 38 | 300, 56 | 472, 73 |
| publisher cut off for 2.7 s | 3 of 60 | 515, 410 | 304, 89 | 384, 108 |
| publisher cut off for 2.7 s | 40 of 3 | 305, 421 | 2,126, 632 | 4,100, 732 |
| third seeder restarts | 3 of 60 | 82, 82 | 76, 76 | 111, 111 |
| third seeder reconnects | 3 of 60 | 189, 85 | 185, 77 | 232, 115 |
| 29 restart after 3 s | 30 of 6 | 128, 124 | 2,681, 500 | 3,231, 1,902 |
| 29 reconnect after 3 s | 30 of 6 | 275, 382 | 1,310, 519 | 1,643, 596 |

The publisher's link needs 4.4 ms for each copy, so 530 ms for 40 seeders and 380 ms for 29. The last commit is later in
two rows, because all seeders now share that link from the start. With three seeders the commit waited 375 ms for seeders
that may have started during the outage. Those now probe faster, but only after 1 s without an answer, so that a pool of
3,000 does not flood a publisher that is merely busy.

## The time between an outage's end and the deadline

Three generated families have 5 to 40 viewers from the search's generator and one outage. *Partition* and *pause* kill one
seeder and then stop the publisher for 0.5 to 5 s, at 15 to 60% utilization. *Pool* leaves two of 3 to 5 seeders for 1 to
6 s. A *bad skip* is one that `recovery` forbids by its ingest time.

| step after a partition of the publisher | duration |
| --- | --- |
| Probe, registration, parts, acknowledgements | 102 ms in the median of the runs with a skip; 152 before |
| The commit reaches the viewer, and its request returns data | 1.5 viewer round trips |
| The pool sends one segment to all viewers | The utilization times 1 s |
| Each repair round | 1 round trip |
| The viewer's clock errs early, because the path may be asymmetric | 0.5 round trips, and 15 ms |

After an outage of the pool, the viewers can hold the parts already. Only the first step, the commit's half round trip and
the clock remain.

Each row is measured against the build before it, on the scenarios that I tuned on.

| change | family, size | runs that break `recovery` | bad skips |
| --- | --- | --- | --- |
| A commit's job waits at the sender until the next one arrives | pool, 200 | 40 to 30 | 337 to 296 |
| Unknown seeders probe every 50 ms, so a small pool waits 175 ms instead of 375 | partition, 200 | 108 to 107 | 894 to 872 |
| A cut-off publisher keeps its connections | partition, 200 | 107 to 107 | 872 to 801 |
| and sends Statuses at the first heartbeat | partition, 200 | 107 to 108 | 801 to 791; all skips 4,585 to 4,484 |
| It also keeps them while it lacks seeders | pool, 400 | 60 to 56 | 597 to 548 |
| A restarted seeder sends its Hello with its second heartbeat | pool, 400 | 56 to 54 | 548 to 532 |
| Up to three commit jobs at one sender | pool, 400 | 54 to 54 | 532 to 527 |
| Probes for the unknown parts of a segment whose commit is overdue | pool, 400 | 54 to 53 | 526 to 525 |
| Announcements from half a segment after a commit was due, not from 1.5 s after the last packet | pool, 400 | 53 to 43 | 525 to 498 |

The commit jobs and the probes matter to a lossy viewer with one sender: 40 of them skipped 5 segments without the first, 2
without the second, and none with both.

On fresh seeds, against the same commit with these changes reverted:

| scenarios | runs | bad skips | all skips |
| --- | --- | --- | --- |
| pool, 400 | 74 to 35 | 591 to 355 | 6,158 to 5,793 |
| partition, 400 | 203 to 201 | 2,082 to 1,822 | 9,383 to 8,811 |
| pause, 400 | 29 to 28 | 216 to 196 | 3,834 to 3,793 |
| the 1,269 of search seeds 940001 to 943000 whose faults could cause such an outage | 118 to 109 | 1,500 to 1,354 | 331,095 to 330,055 |

The median overhead of those 1,269 rose from 20.0 to 20.1%. Viewers now fetch more of the segments that a long outage of the
pool never publishes.

The early announcements at first raised the skips of `scenarios/link_outage.toml` by 5% on five seeds, all at the viewers
whose links are down for 5 s. Asking only while there is a sender removed that (seed 2: 3,701 before, 3,858 and 3,712), and
left the pool family's figures unchanged. I did not trace why the earlier request cost those viewers a segment.

### Not kept

| change | family, size | runs | bad skips | all skips |
| --- | --- | --- | --- | --- |
| Fetch a late segment at the fair rate, not at 1.35 times the stream's | partition, 400 | 216 to 217 | 1,741 to 1,745 | 9,373 to 9,315 |
| No last-round copies of over 24 pending packets | partition, 200 | 108 to 107 | 894 to 892 | 4,777 to 4,765 |
| A seeder sends a heartbeat at the publisher's first Status | partition, 200 | 108 to 106 | 791 to 799 | 4,484 to 4,496 |
| Fed seeders reserve nothing at their peers | partition, 400 | 216 to 213 | 1,741 to 1,747 | 9,373 to 9,376 |
| No sender counts as lagging just after commits resume | partition, 400 | 211 to 209 | 1,725 to 1,722 | 9,334 to 9,255 |
| More copies in a first repair with two rounds left | partition, 400 | 211 to 205 | 1,728 to 1,723 | 9,258 to 9,389 |
| Windows of twice the share for a late segment | partition, 400 | 211 to 201 | 1,728 to 1,736 | 9,258 to 9,447 |
| With windows, a late segment needs one repair round, begun or not; not tried under overload | partition, 400 | 211 to 209 | 1,728 to 1,668 | 9,258 to 9,009 |
| Request the manifest of a segment that is given up before its commit | pool, 400 | 43 to 43 | 498 to 498 | 6,016 to 6,016 |

### Why partitions still fail

Deadlines are 1 s apart, so after a partition of over about 2 s one segment has under 1 s left. The checker requires it if half a
round trip and its own transfer fit. The steps above take 0.9 s at a round trip of 130 ms, 40% utilization and one repair
round. Most such partitions therefore break the promise for some viewer, and saving 50 ms hardly changes their number.

Of the 109 failing search scenarios, 53 have a bad skip of a segment that an outage delayed. This table counts those with a
skip below a lower bound, and the failures that would remain if the checker excused all such skips.

| lower bound on the time left | holds for | scenarios with such a skip | failures left of 109 |
| --- | --- | --- | --- |
| The checker's, plus half a round trip | Any viewer that keeps `live_edge` without knowing how its round trip is divided | 11 | 108 |
| A round trip, plus the pool's or the link's time for parts that the viewer lacks | And a pool that treats its viewers alike | 29 | 98 |
| Plus one repair round on a lossy link | And no redundant first transmission | 36 | 94 |
| Plus the request's round trip | And no standing request | 40 | 90 |
| Plus 250 ms | | 50 | 73 |
| 2 s | | 52 | 67 |

Standing requests for predicted segments were not built: they would save one round trip, and 36 of the 53 scenarios would
fail even with them. Buffering a restarted publisher's input was not built either, because none of 400 scenarios that kill
the publisher breaks `recovery`.

The audit's `late_publisher_return` still fails on real processes: 7 violations in 16 items with seed 305. Its bound is
150 ms, and one of its viewers has a round trip of 300 ms and 10% loss.

## How long a segment waits for its quorum

The limit was 3 s, whatever the viewers' live delay. Keeping every segment for the longest delay, 25 s, would put up to 24
useless segments ahead of the first useful one for default viewers, because commits are in order. Viewers could report
their delay, but then one of them could cause that for all. It is therefore an option of the publisher. A seeder dated a
late commit by the fixed 3 s, so the commit now states its delay.

## Small seeders that the publisher does not feed

The guess was that parts spread slowly in pools of small seeders. Up to about 190 they are all fed, and do not. Viewers
skipped when some were cut off from the publisher: each then took a whole stream from its peers, ahead of their viewers,
to offer less than that. The 60 scenarios have 12 to 45 seeders of 0.35 to 2 times the stream's rate, of which 10 to 80%
are isolated for 8 s just after one fails. In 20 of them the connected seeders cannot carry the audience at all.

| rule for an isolated seeder while six others are fed | runs that break `recovery` | skips |
| --- | --- | --- |
| it fetches like any other | 31 | 1,073 |
| spare capacity only, below the stream's rate | 26 | 869 |
| below 1.5 times that rate | 24 | 836 |
| it also cancels the live fetches that it has begun | 25 | 805 |

With fewer than six fed seeders, all isolated ones still fetch every segment, although the quorum needs only a few.

The rule also applies to the seeders of a large pool that are never fed. With 400 seeders of 2 to 8 Mbit/s and no fault,
130 viewers skipped 120 segments before and 2 after, and 200 viewers 738 and 22 (one seed each).

## Distant seeders and the shorter wait

With the wait of 175 ms, three seeders at 200 ms that started during a partition missed the quorum in 16 of 20 phases
(simulated), against 8 before. They had been heard, but still needed a round trip for their cookies. The wait is now 210 ms,
and continues while such a seeder registers: 0 of 20 at 200, 250 and 300 ms. The figures above are from before this change.
