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

To separate those from physics, `tests/sim/restoration_bound.cpp` computes a **load** for each deficit of a run: the bytes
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

## Four refinements that were not kept

Using an idle lossy relay, priority for first copies with two holders, needed segments before expiring ones, and no
second fetch of jobs queued while the group forms shortened the mean deficit from 1.70 to 1.47 s when 18 of 20 seeders
restart. On 600 fresh hard schedules they changed nothing: 13 runs with a violation before, and 14 after. With holders
whose uplinks are a tenth of their caps, 20 of 24 seeds miss the limit without them and 14 with them.
