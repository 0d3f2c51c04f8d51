# The time budget of a takeover

Figures are simulated with one seed, unless stated. [takeover.md](takeover.md) has the design that this refines.

## Problem

With 3,000 seeders, every skip of `test_day_faults` was at the takeover, and 0.4% of the viewers on real machines lost a
segment there ([test-day.md](test-day.md)). Skips are too rare to compare versions, so temporary log events gave each step's
time, and each viewer's **slack**: the time from its completion of the interrupted segment to that segment's deadline.

The publisher is killed 0.9 s into a segment. Viewers have the links of `test_day`.

| pool | seeders | caps, Mbit/s | cores each | viewers |
| --- | --- | --- | --- | --- |
| large | 3,000, or 1,000 for the steps | 300 to 500 | 0.1 | 300 |
| full | 150 | 300 to 500 | 0.1 | 9,500 |
| small | 250 | 60 to 100 | 0.03 | 3,000 |
| slow | 250 | 60 to 100 | 0.015 | 3,000 |

## The budget

Milliseconds after the kill, with 3,000 seeders.

| step | eae6ca3 | 2b85c0d | what bounds it |
| --- | --- | --- | --- |
| The standby takes over | 755 | 363 | Half a heartbeat interval, six retry timeouts, and half of its 50 ms timer |
| Its first commit | 809 | 411 | A handshake, and 19 copies of the segment on its link |
| Half of the seeders have a part | 1,025 | 461 | A part crosses the pool in 30 to 50 ms |
| 99% have the segment | 1,176 | 537 | Each also needs 22 ms of CPU time to receive it |
| Half of the viewers know the epoch | 929 | 597 | Half a round trip after their first sender has the segment |
| 99% have the segment | 2,092 | 1,743 | A request and three repair rounds at 290 ms |

## Steps

Each row adds to the one above.

| change | 99% of 1,000 seeders hold it, ms | slack in *full* at 0.1%, 1% and 50%, ms |
| --- | --- | --- |
| none | 1,054 | 246, 573, 1,326 |
| Faster detection, by the seeders at the fast interval (0d8c048) | 733 | 526, 803, 1,546 |
| The backlog is fetched as live segments, with a window at each peer | 587 | |
| from a random first part (f7a5221) | 555 | 600, 800, 1,558 |
| Viewers keep the packets of incomplete parts (d7bd089) | 555 | 729, 903, 1,631 |
| a segment without a takeover | | 1,468, 1,618, 2,200 |

The last change matters more for the next segment, which queues behind the refetched packets: its slack at 0.1% rose from
911 to 1,107 ms. With all changes, *small* skips 0 instead of 2, and *slow*, which is near its CPU limit even without a
fault, 4 instead of 2,413.

**Detection.** The timeout was 500 ms beyond the interval, and the majority of a large pool noticed it at its 1 s interval.
It now counts from an unanswered heartbeat, so a stall of the pool is no silence. A stall of the publisher for 0.4 s now
causes a takeover. That loses nothing with the same feed; any other standby waits 300 ms longer, as long as before.

**Spread.** The commit reached all seeders in 15 ms, so the segment counted as backfill, with 30 ms of planning at each hop.
Each seeder then asked the first peer for all seven parts, and the busiest peer had 45 clients. In a pool of 400 with round
trips of 20 to 120 ms, the median spread of ordinary segments was 737, 702 and 698 ms before, and 788, 718 and 695 after.
At 16 Mbit/s and 200 seeders it rose from 867, 866 and 997 to 1,007, 872 and 1,126, with the same maxima.

**Directory.** Every seeder also fetched the successor's directory at once: by calculation 48,000 heartbeats, and 128
signature checks each. That now waits 3 s. The simulator charges nothing for signatures, so the gain was not measured.

**Incomplete parts.** The options were:

| option | verdict |
| --- | --- |
| Repair the old parts under the old number | Not built. After a split or a lost site the senders lack them, and the viewer finds out two rounds too late. |
| A salt derived from the content, so that both publishers make the same ciphertext | Not built. It changes the key derivation, and the salt is no longer fresh. |
| **The viewer encrypts its old packets under the new key** | No change on the wire, and the new manifest's hashes verify each packet. |

## Other failures

400 seeders, before and after 0ac3cd6.

| failure | symptom | remedy | ms after the fault |
| --- | --- | --- | --- |
| A site with the best seeders | The standby waited for its dead voters to expire. | It expires them after 200 ms. | takeover: 787 to 283 |
| A kill early in a segment | Without a commit, seeders learned of the epoch at their next heartbeat. | A peer's Status triggers one. | 99% know: 1,016 to 350 |
| A lost feed | The seeders that the old publisher fed had no peers and no Notice. | They get the Notice. | 99% know: 767 to 569 |

## Not kept

Announcing the epoch to viewers at the first part, not the whole segment, lets half of them learn of it 85 ms earlier in
*small*. Their requests then delay the spread by 50 ms, and the slack at 1% is 756 ms against 746.

## Real processes

`lab` on one machine that also ran builds and simulations: 200 seeders of 60 to 100 Mbit/s, and 100 viewers at 5 to 10% and
200 to 290 ms. The versions alternated, and no run skipped a segment.

| commit | takeover, ms | 99% of the seeders have a part, ms | least slack, ms | median slack, ms |
| --- | --- | --- | --- | --- |
| eae6ca3 | 653, 676, 710 | 1,111, 1,167, 1,259 | 592, 783, 460 | 1,180, 1,181, 1,027 |
| 2b85c0d | 534, 402, 398 | 803, 554, 523 | 147, 1,051, 1,094 | 804, 1,403, 1,435 |

In the first new run the successor's commit took 160 ms instead of 50, and 15 viewers finished together with under 210 ms
left. Scheduling delays that inflated their round trips would explain that; it did not recur with jobs logged, and was not
traced. Of two further runs confined to six and nine contended cores, one skipped nothing. In the other the viewers' process
ran only every 300 to 700 ms, and 47 of 100 lost the segment.

## What remains

- After the loss of a third of the pool, one seeder of 260 got the segment 1 s after the others. Probably its five peers
  had all failed.
- In *small*, the worst viewer sent its first request to a seeder that had many peers to serve first, and lost 500 ms.
