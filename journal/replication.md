# Replication fan-out

All figures are simulated, with seed 1 unless stated. **Spread** is the time from the end of a segment's ingest until 99%
of the seeders hold it, as the median and the maximum over the segments.

| pool | seeders | caps, Mbit/s | loss | round trip, ms | load |
| --- | --- | --- | --- | --- | --- |
| far | 600 | 220 to 360 | 0.5 to 3% | 20 to 120 | 100 viewers; a seeder is killed every 0.5 s |
| small | 400 | 25 to 100 | 0 to 2% | 0 to 40 | 3,500 viewers (64%); the same failures |
| isolated | 8 | 15 | 0, or 0 to 5% | 0 to 20 | 12 viewers (45%); 6 seeders lose the publisher for 10 s |

## Problem

A 1,000 Mbit/s publisher can send about 230 copies of the stream, and a pool may have 3,000 seeders. Seeders with caps of
1 Mbit/s cannot copy to each other at all. Whatever time replication takes is lost to the viewers' repairs.

## How many seeders the publisher feeds

| share of the publisher's cap | fed seeders, about | publisher, Mbit/s | spread in *far*, ms |
| --- | --- | --- | --- |
| 10% | 24 | 106 | 841, 1,258 |
| **40%** | 95 | 419 | 743, 910 |
| 80% | 190 | 828 | 716, 914 |

The second doubling gains 27 ms and leaves no room for a large segment or a restarted seeder, so 40% is the default. The
publisher uses 80% when the mean cap is under four times the stream rate. With that, 1,000 seeders of 6 to 10 Mbit/s
spread a segment in 1,075 ms (maximum 1,332), and 150 seeders of 1 to 2.5 Mbit/s are all fed and take 80 ms.

## How many peers the others use

| peers | spread in *far*, ms |
| --- | --- |
| 3 | 781, 1,737 |
| **5** | 743, 910 |
| 8 | 680, 794 |

Three leave a long tail. Eight gain 63 ms in this hard pool, for 60% more announcements and connections in every pool.

## Which peers, and with what reservation

The first version reserved a fixed 1.25 Mbit/s at each peer, at most 5% of its cap, and replaced the peer with the worst
round trip and loss every 10 s. The guess was that the five peers would deliver about equally. They do not: the peer that
announces a part first is asked for it, and that is nearly always the same one. Traffic above the reservation ranks below
viewers, and viewers also prefer the seeders that have data first, so the copies fell further behind with each segment.

| version | spread in *far*, ms | spread in *small*, ms | skips in lossless *isolated* |
| --- | --- | --- | --- |
| fixed reservation, rotation by link quality | 918, 1,008 | 502, 1,831; one `recovery` violation | 60 of 275 |
| reservation follows delivery, least used peer replaced every 2 s | 745, 911 | 335, 414 | 0 of 275 |

These two changes were measured together. Replacing the least used peer selects for closeness to the publisher without
any notion of depth, and also dissolves a group that has only itself as senders.

With loss, *isolated* still skipped: six seeders asked the two that had the publisher for every part, 25 Mbit/s of their
30. Each row adds to the one above; skips are of about 3,300 viewer-segments over seeds 1 to 12.

| change | lossless | 0 to 5% loss | spread in *small*, ms |
| --- | --- | --- | --- |
| none | 0 | 278 | 319, 388 |
| leave, at a random time, a peer that commits under half of the reservation | 12 | 166 | 305, 393 |
| a server commits up to 50% of its cap to seeders, not 25% | 0 | 11 | 288, 377 |

A seeder reserves at most half of its own cap at a peer, because feeding one that sends less than it takes is a net loss.

## Restoring three holders

900 random fault schedules on pools of 3 to 16 found two gaps. A seeder that restarted while it could reach no publisher
knew no peer; the others now send their records to recent former members. A peer that had corrupted packets for a second
was avoided for 30 s although it had the only copy; a small pool now retries it after 1 s.

Four or five of the 900 then still missed the 2 s limit: two or three seeders fetched the whole window at once from a
single holder of 80 to 150 Mbit/s. fault-handling.md has the first attempts on that, and the next section the remedy.

## Cooperative restoration

### Problem

The 2 s limit was documented with three conditions that were limits of the design: every restarted seeder fetched the
same bytes, it found a holder only through a publisher, and it dropped a holder that corrupted packets.

To separate those from physics, `tests/sim/support/restoration_bound.cpp` computes a **load** for each deficit of a run: the bytes
that must cross the narrowest cut, over what the links carry in 2 s. The schedules are those of
`random_restoration_test.cpp`, which are far harder than the earlier ones. A failure is **feasible** if its load is at most
1 with 75% of the rates, after 150 ms and six round trips. That margin was set from the measured failures.

| version | seeds | runs with a violation | feasible ones |
| --- | --- | --- | --- |
| before | 100,001 to 101,000 | 103 | 74 |
| after, without the last remedy below | the same | 20 | 1 |
| after | 300,001 to 302,000 | 35 | 2 |

### Design

docs/architecture.md describes it. Three choices had alternatives, which were not built:

- **The holder names the group.** Ranking over a seeder's own connections or member table gives each seeder another order,
  because they include different and failed members. Only the holder knows who answers.
- **Segments are assigned, not parts.** With parts, a seeder that runs ahead has more partial segments than a Status lists.
- **The server orders the jobs.** Clients cannot see each other's requests, so a redundant job must be able to wait in the
  holder's queue at no cost. A deadline of over 30 s expresses that without a new field in a job.

### What the first version got wrong

Detection, assignment and background jobs were built together, and lowered the failures from 13 to 6 of 300 seeds. Each
row is a later failure, traced by counting what the holder sent for the first time. Most were fixed in batches, so their
separate gains were not measured.

| symptom | cause | remedy |
| --- | --- | --- |
| A third of the holder's traffic is duplicates. | Every seeder fetched the segments awaiting a quorum, and discarded ones, as live segments. | Only the open segment is live. The others are ranked too, and those without a commit go last. |
| Cooperation stops when a new epoch begins. | A new origin counted as a source of every segment, and of every commit. | It counts only for its epoch. |
| Seeders never meet. | Each had restarted while the others were down. | The directory keeps the records of members that left, and Inventories pass them on. |
| A segment has no holder for 8 s. | Its only copy was at a publisher that had stepped down. | Fed seeders fetch from it. |
| Late by 0.1 s, for the oldest segment only. | The 2 s for expiring segments counted from the last growth of the group. | They count from the start of the deficit. |
| Urgent jobs wait behind redundant ones. | Each connection's committed rate outranked the order of deadlines. | Background jobs use only the budget that all seeders share. |
| 75% loss, and parts that need 15 rounds. | The holder's link was a quarter of its cap, and dropped all priorities alike. | Windows shrink with loss, the lower priorities first. |
| The publisher exits with the only copies. | It waited only for the stream's last segment. | It waits until it is idle, for up to 2 s. |
| A restarted seeder sends 1,100 kbit/s of Inventories for 30 s. | It dates its copies up to 3 s late, so the oldest looked scarce. | Inventories list segments that have just expired: 51 kbit/s. |
| A restored holder recruits no one. | It had never reached a publisher, and had no record of itself. | Peers send it the records. |

### Wrong guesses

- Repairs were duplicated whenever a client's own window was half empty. At a shared holder that is nearly always, so
  it now applies only when less than one window is missing in all.
- Two of the first "protocol failures" were errors of the bound, which let an isolated seeder fetch from the publisher
  and a restarted publisher serve its old window.

### Cost

Two seeds each, before and after. Other changes to the viewer and the heartbeats landed in between.

| scenario | skips | publication delay, ms | spread, ms |
| --- | --- | --- | --- |
| `match` at scale 0.1 | 0 and 0 of 68,664 | 4 and 4 | 32 and 32 |
| `every_fault` | 200 and 200 of 29,157 | 10 and 10 | 9 and 9 |
| rolling restart of 8 | 0 and 0 of 9,620 | 12 and 12 | 8 and 8 |
| *far* | 0 and 0 of 7,441 | 38 and 38 | 690 and 679 |
| *small* | 0 and 0 of 155,080 | 18 and 18 | 250 and 227 |

Inventories are new traffic between seeders: 51 kbit/s for one seeder in a pool of 12, at a third of the frequency in a
pool of over 16. The simulation of *far* and *small* takes 12 to 21% more CPU time. A mass restart costs far more: about
0.1 CPU seconds for each seeder, mostly in the scheduler's passes over all missing parts.

### What remains

The feasible failures that are left are late by 0.1 to 0.8 s. Those that were traced had a holder with 50% corruption or
75% loss, where a part needs more repair rounds than the margin allows; 39 of 40 seeders cut off from the publisher; or a
publisher whose link had shrunk to 23 Mbit/s, so that every seeder also took the live stream from the holder.

`small_caps` failed in 2 of 600 fresh seeds before these changes and in 3 of 300 after. All five were skips by one viewer
with too few senders, and none violated a promise.

## Four refinements that were at first not kept

Using an idle lossy relay, priority for first copies with two holders, needed segments before expiring ones, and no
second fetch of jobs queued while the group forms shortened the mean deficit from 1.70 to 1.47 s when 18 of 20 seeders
restart. On 600 fresh hard schedules they changed nothing: 13 runs with a violation before, and 14 after. With holders
whose uplinks are a tenth of their caps, 20 of 24 seeds miss the limit without them and 14 with them.

## A publisher that fetches the window

Six of 1,000 search scenarios (seeds 900,001 to 901,000) broke the promise. By the bound above, five had loads of 1.01 to
2.03 with no margin at all, and were first written off as infeasible. That was wrong: the bound starts from the copies that
this protocol happened to hold. In all five a restarted or standby publisher was up, with an idle link of 1,000 Mbit/s.

Such a publisher now fetches the window with spare jobs. That cleared four of the five. The fifth failed after the end of
the stream, so a publisher that holds copies now stays while fewer than three seeders are live. The sixth scenario was a
defect of source selection; see catch-up.md.

The first version also ran in large pools. With 500 seeders and a publisher that takes 320 us per datagram, the first
commit after a restart moved from 2.7 to 5.9 s, so it is limited to pools of up to 128.

## Closer to the bound

Random schedules fail too rarely to compare versions, which is why the four refinements showed no gain. A denser set has
200 scenarios without a publisher, in which one or two holders need 60 to 95% of their links for 2 s: 2 to 25 restarted
seeders, round trips up to 120 ms, loss up to 5% at each end, and in a quarter a cap of ten times the link's rate. Each row
adds to the kept ones above it.

| change | failures of 200 | mean deficit, s |
| --- | --- | --- |
| none | 60 | 1.872 |
| a group keeps its members | 62 | 1.879 |
| all seeders follow the same one of two holders | 58 | 1.865 |
| the four refinements | 55 | 1.852 |
| not kept: the last whole parts are requested twice | 55 | 1.854 |
| not kept: repairs are duplicated earlier | 55 | 1.856 |
| Holdings list the oldest partial segments too | 52 | 1.850 |
| a saturated peer counts as 300 ms slower | 49 | 1.842 |
| a queued job changes its priority at once | 50 | 1.834 |

On fresh seeds, against the version before this and the previous section, which also lacks the measurement of uplinks:

| set | version | failures | feasible with no margin | with 95%, 100 ms, 2 round trips | with 90%, 100 ms, 5 round trips |
| --- | --- | --- | --- | --- | --- |
| dense, 200 | before | 100 | 98 | 69 | not computed |
| dense, 200 | after | 47 | 45 | 20 | 4 |
| random, 400,001 to 401,000 | after | 11 | 5 | 2 | 0 |

Two round trips were the goal, and are not reached. The probe, its answer, the handshake, the Holdings and the first
request take three before the holder sends. The last part then needs a repair, an announcement, a request and its own
repair at the second seeder. A holder with 25 clients sends parts at about 93% of its cap.

Two holders of 45 Mbit/s with 25 restarted seeders and round trips up to 120 ms, a load of 0.65, still missed the limit in
1 of 8 seeds, by 0.13 s. The holders sent copied segments again before the first copy of the oldest; why was not found.

In 600 fresh search scenarios (seeds 930,001 to 930,600) `replication` broke in two, which the checker labels impossible.

## Who sent an Inventory

The control key is shared, and the echo was a clock reading that any peer of the recipient could guess. Carrying
Inventories on connections would have validated addresses too, but a search probes up to 32 members at a time, most of
them dead, and each would have needed a handshake first. The echo is now a stateless cookie. Ignoring the first probe's
invitation would cost a round trip, so the challenge is followed by one Hello, whose Welcome arrives with the valid
invitation. A node that sees the traffic to a holder and has the seeder key can still answer in its name.

## A holder with several threads

Each thread had its own queue and a budget that followed its grants, so replication outranked only the viewers of its own
thread. In the audit's `tight_restoration`, a sole holder of 90 Mbit/s with two threads took up to 2.8 s; promise-check.md
has the trace.

Moving budget to whichever thread has waiting peers was not built: the priorities of different seeders' jobs mean
something only in one queue. A seeder's nonce now selects the first thread, and the other threads lend it their send rates
while it has a backlog. The grants keep their own budgets, or lending would make those threads shed viewers. A lender
keeps 3% of its grants for Statuses, because its viewers take silence for a failure. A change of the backlog renews all
budgets at once; the periodic renewals would take a tenth of the 2 s. The cost is that one core bounds a seeder's
replication.

Real processes on one machine that also ran simulations, seed 304, with the same `--threads` for all five seeders. The
figures are the longest deficits of the run's two restorations, sampled every 50 ms. The window alone takes 1.46 s.

| threads | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| deficit, s | 1.50, 1.55 | 1.55, 1.55 | 1.60, 1.60 | 1.65, 1.60 |

## Mass failures around a publisher's restart

The search finds a violation in only 5 of 2,500 scenarios, so this section and the next use two denser families of its
scenarios.

| family | scenarios |
| --- | --- |
| mass | All but 0 to 3 seeders fail for 0.2 to 4 s. In 70%, the publisher fails between 7 s before and 1 s after that. |
| small | 12 to 60 seeders of 0.35 to 2 times the stream's rate, at 20 to 70% utilization. Three quarters or more restart after 0.2 to 4 s. |

Most failures of *mass* followed a publisher's restart by a few seconds, when it had not yet fetched the window. These
changes were measured only together:

- A restarted publisher fetches at once, from up to 64 seeders and from draining ones, and ahead of viewers if a segment
  is scarce. A flag in the Heartbeat tells it that the pool is large, which it used to learn by waiting.
- A standby fetches from the active publisher, because a full pool has no spare capacity.
- Restoration has its own budget at a server. The jobs of joining seeders had often just used up the shared one.
- Survivors repeat an unanswered Inventory after 100 ms, and search five times as fast while they have under two peers.
- Invited seeders stop fetching the open segment of a failed publisher, and take spare copies in their own order.

On 600 scenarios of *mass*, the failures of `replication` that the checker cannot prove impossible fell from 21 to 8. Those of
`recovery` rose from 76 to 85 scenarios, with 1,590 and 1,600 violations. The next section lowers them to 65.

`repair_storm` then skipped 3 of 6,058 segments, for an unrelated reason. Three of one viewer's four senders had 25% loss.
It took their median for its home link's loss, so none had any excess, and their low load kept them ranked first. The
estimate is now at most 1.5 times the best path's loss, or 12%. The best path's loss plus 12 points was tried first, and
left a viewer in that state whose best path had 9%.

## A restart of many small seeders

A restart of most of a pool of small seeders broke `recovery` even at 30% utilization. In one pool of 58 seeders of
2.5 Mbit/s, the first seeders to fetch an old segment from the publisher found it scarce, and invited the others. Groups
changed with every answer, and former members stayed connected. Each seeder soon served 37 peers, whose reservations and
Statuses (11% of the caps) displaced viewers, although the peers fetched nearly everything from the publisher. The seeders
also refused viewers for about 1.2 s, until the publisher had sent three segments to all of them. A viewer that is refused
drops its sender, and needs several round trips to find another.

| change, on 400 scenarios of *small* | failing `recovery` | violations | skips |
| --- | --- | --- | --- |
| none | 64 | 947 | 5,731 |
| viewers are accepted with the newest segment, not three | 55 | 762 | 4,910 |
| **that, and no connection to a small peer for segments that the publisher has** | 14 | 169 | 4,304 |
| not kept: also no minimum reservation at a fed seeder's peers | 15 | 171 | 4,303 |
| not kept: nor at any peer | 16 | 178 | 4,298 |
| not kept: that, and viewers are accepted before any segment | 12 | 128 | 3,748 |

The second change alone lowered the failures of another 150 scenarios from 19 to 13. The guess that the reservation of
100 kbit/s was too large was wrong: the number of connections was. The last row would let a seeder answer before it has
caught up. Ignoring invitations during the handshake with the publisher changed nothing (19 failures against 17).

When the publisher restarts too, the newest published segment is the old epoch's last, which only the few survivors have.
The pool then refused viewers until the new epoch's first commit, and they connected too late for that segment. A fed
seeder now accepts them after 1 s. On *mass*, the scenarios that fail `recovery` fell from 65 to 60, and the violations
from 1,145 to 1,049.

Two more guesses gained nothing on the 400 scenarios of *small*, where 17 failed with 178 violations:

- Inventories take up to half of the caps for about 0.5 s, while the first seeders invite the others. With no invitation
  at all, 15 failed with 168 violations, and two broke `replication`. A budget for Inventories was therefore not built.
- The publisher serves one seeder's three newest segments before the next seeder's. Delaying each older one by 0.4 s in
  its queue left 18 failures.

In the pools that still fail, most seeders accept viewers 0.5 to 1 s after their return. The publisher's link is full
during that time, and the viewers then need another second to collect their senders.

## Both sections on fresh seeds

Before is a709028. After is fdfc2ac, which also has caf04fa and 6708f95 from other work. Counts are of failing scenarios.

| set | `replication`, not proved impossible | `recovery` | its violations |
| --- | --- | --- | --- |
| *small*, 400 | 0 and 0 | 65 and 15 | 921 and 134 |
| *mass*, 600 | 21 and 8 | 81 and 63 | 1,488 and 890 |
| search, 956,001 to 956,600 | 1 and 0 | 35 and 39 | 915 and 695 |

Eight search scenarios fail only afterwards. With ten other seeds each, they fail 34 of 80 runs before and 29 after, so
that rise is noise. On seeds 11 to 30 of `repair_storm` at scale 0.12, skips fell from 72 to 16 of 242,785, which is still
above its limit. `every_fault`, `small_caps` and `match` have the same skips and overhead as before.

All eight failures of `replication` that remain in *mass* have no publisher with the window. In three it is down. In five
it restarted between 5 s before and 2 s after the seeders' failure, and had only a part. In one of those the viewers left it almost
no capacity; fetching ahead of them after every restart would cost skips to prevent a rare second failure.

Five failures of the search (950067, 950276, 950593, 950599, 951421) also remain. In the three that were traced, the
holders sent first copies at a constant rate for nearly all of the 2 s. In the other two, a seeder that is cut off from the
publisher needs 97% or more of the two holders' caps.

## The replication module

317d066 moved this code into `src/replicate` and made a job's priority a field. 4c95365 replaced three orders with one,
fewest holders first, and shortened the detection of a failed holder. The aim of 1,400 lines was missed: it has 2,309,
and `is_replica` remains in `src/fetch`. Restoration is no better than before. Counts are of failing scenarios at f2dcd1d
and d52f095, from seed 1, with at most 12 viewers.

| `--ranges` | scenarios | `replication`, not proved impossible | `recovery` |
| --- | --- | --- | --- |
| `tight` | 100 | 19 and 20 | 49 and 27 |
| `repeated` | 40 | 7 and 8 | 31 and 26 |
| `mass` | 93 | 4 and 4 | 1 and 2 |

## The search with the single scheduler

A scenario's cost follows its audience, and most defects need no audience. Five viewers, 600 kbit/s and at least two
faults of publishers take 0.2 s, and exposed most of the following.

| symptom | cause | remedy and result |
| --- | --- | --- |
| A standby's first commit has three holders in a pool of six. | Relays carry heartbeats only to the active publisher. | 93379a4: a relay sets a flag, and the quorum is five for 660 ms. A relayed session with each publisher would be exact, and was not built. A seeder that is isolated during the takeover itself is still missed. |
| Seeders of 0.2 Mbit/s serve nothing for 3 s, so the checker refutes their holdings. | Probes of a silent publisher took about half of the cap, ahead of media. | d52f095 limits them to 5%: from 3 to 0 of 150 fresh scenarios with such caps, and 4% fewer skips. |
| A gap of 28 s is reported as 34.7 s. | The viewer measured the gap to a new timeline before it had that epoch's clock. | 0cd3673: from 2 to 0 of 16 seeds of that scenario. |
| A skip is reported 1.4 s after the viewer learned of it. | The first report of a gap took the time that no number explained, which postponed the later reports. | e1b7886 |
| `deadline` in 5 of 2,000 `brief` scenarios, without any skip. | The checker required a report for a higher number whose media preceded the viewer's first segment. | 50e84df |
| Viewers' repairs wait 600 ms at a seeder after a publisher's return. | The pool copied a discarded segment ahead of them. | 004e901 makes those spare copies. It gained nothing measurable: 65 failing runs of 92 before and after. |

### `recovery`: not kept

Each row changes one parameter. The sets are failing hostile scenarios with two seeds each, so any change tends to lower
the count a little. Set A has 92 runs with small seeders, and set B 216 of all kinds.

| change | failing runs of A, from 65 | of B, from 139 |
| --- | --- | --- |
| Eight senders whenever they are small | 63 | |
| Required headroom of 3 times the demand, not 1.2 | 62 | 125 |
| Twice the rate from a sender's spare capacity | 66 | |
| A fifth of the request budget reserved for repairs | 66 | |
| A window's queue of 60 ms, not 150 | 66 | |
| All copies between seeders after viewers, as a bound | 62 | |
| Deadline order at seeders for 2.5 s, not 1; 63cb1ea has 2 s | 59 | |
| A full pool's reserve of 320 ms, not 800 | | 137 |
| No reserve before a segment is given up | | 136, with 12% more skips |
| Twice the repair batch in a saturated pool | | 139 |
| Repairs wait at most 40 ms for a burst, not 400 | | 133 |
| Ranges of half the duration | | 132 |
| Jobs of up to 24 packets pass a seeder's queue, not 8 | | 143 |
| Jobs leave a queue that is 280 ms longer, not 700 | | 139 |

On 450 fresh scenarios with small seeders, the larger headroom lowered the failures from 29 to 24, but raised the
violations from 454 to 561.

### What remains

Hostile seeds 8,200,001 to 8,202,000. A scenario counts in the first class that fits its first violation, by its
parameters and not by a trace. Each commit ran its own checker.

| `recovery` fails | f2dcd1d | 472d100 |
| --- | --- | --- |
| around an outage of the only publisher | 22 | 34 |
| around a period with under three seeders | 22 | 33 |
| at a live delay of 2 or 3 s | 15 | 16 |
| on a link under twice the stream's rate | 14 | 11 |
| with a mean cap under 3.5 times the stream's rate | 5 | 10 |
| otherwise | 4 | 8 |
| in all | 82 | 112 |

Both fail 60 of them. Of the 52 that only 472d100 fails, 32 still fail at e1b7886, so many are marginal. The checker
now counts a sender as serving for 2.5 s, not 1.5, which explains only two of those 32. In two others f2dcd1d lost the
same segment without a violation. The rest of the rise is unexplained, and counts as a regression.

In `brief`, seeds 8,100,139 and 8,100,211 failed at 472d100: a job stayed at a sender with a growing backlog after a
takeover. With other simulation seeds, the second failed 2 of 40 runs before 5b8e8f3, and 1 of 60 after. In that one,
the only sender that had announced the new epoch got the whole backlog, and then sent nothing for 1.5 s. Its jobs moved
with 1 s left.

The aim of under 20 is out of reach while the first two rows stand, for the reason in catch-up.md. The checker requires
a segment if half a round trip and its transfer fit. A viewer that keeps `live_edge` loses another half to its clock, and
the pool needs its utilization times 1 s. The audit's `late_publisher_return` has the same bound, and had 5 violations in
15 items (real processes, seed 811, 50e84df).

## The remaining hostile failures, traced

Hostile seeds 8,200,001 to 8,202,000 at eae6ca3.

### `replication`

| seed | cause | result |
| --- | --- | --- |
| 8201351 | The publisher returned with 0.85 s left, and sent 52 seeders the newest segments first. | f82459f: 7 of 10 simulation seeds failed before, and none after. |
| 8201070 | Three survivors of about 3 Mbit/s, without a publisher, need 1 s to find each other among 40. | It fails 8 of 40 seeds. Three times the probe rate, five times the search rate, or both, each leave 5; not kept. |
| 8200327 | The sole holder sends first copies for nearly all of the 2 s, and the last second copy is 150 ms late. | Remains. |
| 8201276 | A restarted publisher and then the pool need about 90 Mbit in 4.5 s from one holder of at most 25 Mbit/s. | Remains. This is a calculation, not a trace. |
| 8200171 | The checker proves 12 of its 16 violations impossible. | Remains. |

A first remedy for 8201351 applied only to invited seeders. It failed with caps of 3 Mbit/s, whose probe interval exceeds
an invitation's lifetime.

`--ranges repeated` also showed segments published with too small a quorum. An isolated seeder tried four random relays,
abandoned its only relay after one loss, and expired meanwhile. With 0ac3cd6 that is the first violation in 1 of 100
scenarios instead of 3.

### `recovery`

The classes above were assigned by parameters, and are misleading. Of the 57 scenarios around an outage of the publisher or
the pool, the first violation shows:

| what happened | scenarios, about |
| --- | --- |
| The segment was published with over 2 s left, and the viewer gave it up. In the traced cases it was still fetching an older one, at little more than the stream's rate. | 18 |
| The live delay is 2 s. | 9 |
| The outage ended under 500 ms before the deadline. | 15 |
| It ended 0.5 to 1.3 s before, or the cause is another. | 15 |

A family of 200 scenarios cuts off the only publisher for 1.5 to 4.5 s, at 10 to 50% utilization. All 84 that fail leave a
segment under 0.92 s, and about 50 under 0.5 s. Each row is one change, and none was kept.

| change | failing of 200 | violations | skips |
| --- | --- | --- | --- |
| none | 84 | 264 | 2,457 |
| Seeders fetch the backlog oldest first. The rows below include this. | 84 | 262 | 2,420 |
| Fed seeders ask no peer under half of the origin's rate | 84 | 262 | 2,420 |
| No sender counts as lagging for 500 ms after commits resume | 85 | 263 | 2,413 |
| A viewer's standing jobs keep the predicted deadline, so that the next segment's do not overtake them | 81 | 252 | 2,323 |
| The seeder derives those deadlines from the ingest time | 79 | 252 | 2,365 |

On 300 fresh scenarios the last two lowered the failures from 122 to 118 and 115. The viewer's version changed nothing in
148 runs of failing hostile scenarios. The audit's `late_publisher_return` had 4 violations in 23 items on real processes
(seed 841).

### Fresh seeds

On hostile seeds 8,400,001 to 8,400,500, eae6ca3 fails `recovery` in 20 scenarios and da64c48 in 18, which is no measurable
gain. Both fail `replication` in two. One is impossible. In 8400420 a sole holder has no publisher, and the last second copy
is 83 ms late.

### Code that was removed

Each rule of the backfill was switched off by itself, on 60 scenarios of `--ranges tight` and on 80 with lossy holders, half
of which overstate their caps tenfold. Counts are violations of `replication`.

| without | tight, from 31 | lossy, from 99 | decision |
| --- | --- | --- | --- |
| delaying jobs that are not urgent on an overflowing link | 30 | 97 | removed |
| inferring sent jobs from later ones | 33 | 98 | kept: two more lossy scenarios fail |
| polling a silent sender | 31 | 104 | kept |
| using an idle lossy source | 31 | 104 | kept |
| copies of the last repairs | 33 | | kept |
| the penalty for a saturated peer | 36 | | kept |

da64c48 also removed the lower priority of discarded segments, and the live scheduler's rules for its last rounds, which
deadlines of over 2 s hardly ever reach. The module has 2,358 lines, with the seeder's half of the fetcher that has moved
in. Reaching 1,400 would mean giving up cooperative restoration.
