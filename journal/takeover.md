# One timeline across publishers

This replaces the decision "No repeated media by timing, not by content" of [epochs.md](epochs.md).

## Problem

A standby discarded its input, so each takeover cost every viewer 1 to 3 s. One such segment is 185 times the skip budget
of a match. Only timers kept media from being repeated, and reports counted numbers: a lost feed was not reported at all,
and a split network reported media that had been played.

## Decisions

| question | options | choice |
| --- | --- | --- |
| What is a position? | a byte offset; media time | Media time. One lost datagram shifts a path's byte offsets for ever, and a report needs a duration anyway. |
| How does a successor find the last committed byte? | decrypt its mirror of the window; a rolling hash; a keyed digest in the commit | The digest. The mirror is off in large pools and may lack the last segment. A timeout moves only one end of a segment, so two candidates for each of its own cuts replace a search at every byte. |
| What happens to the open segment? | keep its number and salt; publish it again | Publish it again. The old publisher may be alive and end it differently, which would give one number and one key two contents. |
| How does a viewer avoid fetching it twice? | convergent encryption; a digest for each part | Part digests that add up to the commit's. The viewer can then guess which old parts fit, with no round trip, and check afterwards. |
| Whose deadlines apply? | the successor's arrival times; the earlier of both | The earlier. A feed that is 300 ms later would empty a player's 200 ms buffer, and later deadlines would break `live_edge`. |
| When is an unpublished segment reported? | at its deadline, with an estimate; when the stream resumes, exactly | At its deadline, as promised. A later report adds the remainder, so the estimate must err low. |

These alternatives were rejected by argument, and not built.

## Steps

Simulated with `bench/search_scenarios.py --ranges takeover`: 150 viewers on `match` links, 75% utilization, one failure in
28 s. Each cell is the skips in 20 scenarios, about 79,000 viewer-segments. No player stalled in the first row's runs.

| step | seeds | kill, stop, pause, partition (80 scenarios) | lost feed | split of either site (40) | lost site |
| --- | --- | --- | --- | --- | --- |
| positions, part reuse, and a viewer that follows the majority of its usable senders | from 200 | 1 | 16 | 20 | 5 |
| it polls its senders at a new epoch, decides once, and uses only those that confirm | the same | not run | 0 in the 4 worst | 0 | 0 |
| the same | from 1000 | 1 | 6 | 2 | 0 |

The last step takes over a lost feed after 0.6 s instead of 1.1 s, and keeps the senders that have yet to answer the poll.
With it, 47fdd26 skipped 7 of 404,619 viewer-segments in 100 scenarios from seed 50000. The gain of part reuse was not
measured by itself.

## Catching up

Traces showed that those viewers lost their time after the standby had committed. To see more skips, all viewers were
given 220 to 280 ms and 2 to 10% loss, in runs of 16 s. The steps are cumulative, on the same seeds. Scheduler changes
landed between the third row and the fourth.

| step | skips in 20 lost sites, 48,000 viewer-segments | in 140 other failures, startup included |
| --- | --- | --- |
| none | 14 in the first 8 | 6 in the first 56 |
| Jobs for parts that never existed no longer count against the request limit. They had kept viewers idle for 600 ms. | 40; 12 in the first 8 | 11 |
| Seeders announce a new epoch unasked, which saves a poll. Suspected senders have no vote, and a tie stays with the newer commit. | 17 | 7 |
| The sender rotation gets the refund too, and senders that are silent for 550 ms have no vote. | 12 | not run |
| Seeders order jobs by deadline from 1.4 s before it, instead of 1 s. | 2 | not run |
| From 2 s before it. | 0 | not run |

The refund was my first guess, and gained almost nothing alone: viewers that ask earlier only lengthen a common queue of
400 to 600 ms. In that queue, near viewers' newest segments were served in turn with distant viewers' oldest.

In larger pools the successor's link was the limit: two segments for 95 fed seeders take 0.8 s at 1 Gbit/s. It now feeds 19
for 2 s, and seeders at the slow interval report a silence 250 ms sooner. With 1,000 seeders and a kill at 3.9 s, one seed,
the takeover moved from 4.87 to 4.62 s, 99% held its first segment 306 ms later instead of 410, and the second segment's
commit was 4 ms late instead of 290.

`test_day_faults` at full size then still skipped 301 segments at the takeover, after 1,422, because the first segment took
650 ms to cross the pool. The viewers caused that delay. The analog was 4,000 viewers on 60 seeders of 0.06 cores, two seeds.

| change | skips, kill at 8.9 s | kill at 8.99 s | ms from the commit until 99% hold it |
| --- | --- | --- | --- |
| none | 17, 7 | | 460, 386 |
| Only this: the backlog's parts are announced at most every 200 ms. | 2, 11 | | 380, 375 |
| Only this: lagging senders stay for 800 ms. Sender changes fall to a sixth. | 4, 6 | | 366, 320 |
| both | 1, 1 | 1, 2 | 389, 377 |
| Also, a published first segment is announced only when complete. | | 1, 1 | 370, 323 |
| Also, viewers without a suspected sender send no probes in those 800 ms. | | 0, 1 | 260, 288 |

The 20 lost sites with distant viewers then skipped 3, all on links of 12 to 13 Mbit/s, and 40 splits none. In 60
other splits, two viewers changed sides late and waited those 800 ms in vain, so the wait is only for an epoch that is new.

When a split healed, viewers discarded old-epoch segments that lacked one packet. They now complete them. A first version
did so from the split's second commit, and skipped 6 in 60 splits: viewers that changed sides then asked the new side
for the old numbers. They changed sides because a replacement sender, chosen by a Welcome from before the split, voted too.
From the third commit, and without that vote, 160 splits from seed 51000 skipped 0 of 649,505.

## What failed

| symptom | found by | cause | fix |
| --- | --- | --- | --- |
| After 2 of 9 lost feeds, 600 ms were published twice. | real processes | The last segment was 1,504 bytes of tables and null packets, which matched elsewhere. | A commit that continues a located one is compared only there. One without a frame is never searched. |
| 8 of 36 viewers lost 2 s at a lost feed. | real processes | The successor's mirror had the last commit 100 ms before the heartbeats, so its epoch record named an earlier predecessor than it continued. | Both use the newest commit of either source. |
| A standby on a pipe stayed 3 s behind. | real processes | Its input began before a PCR, and that jump of the clock ended the dating of the backlog. | Jumps before a known live edge do not end it. |
| Feed losses of 50 to 860 ms left holes in 5 of 6 played segments. | real processes | The input concealed 200 ms, missed losses with a plausible counter, and the publisher went on past a gap. | Over 130 ms of frames are a gap, so is a jump after 300 ms of silence in a stream with audio, and the publisher hands over there. |
| A copy of the feed from a second sender no longer continued at the next byte. | real processes | That silence was first recorded as a packet loss. | It counts only together with a jump of the timestamps. |
| A restart after 0.5 s cost everybody 2 s, beside a healthy standby. | simulator | The new process won the epoch, without the bytes. | With under 2 s of input, it waits 300 ms longer. |
| A split of the standby's site moved all viewers to a third of the pool. | simulator | Viewers took the highest epoch. | They follow most of their senders. |
| After a partition, 2,000 ms were reported as 2,157. | real processes | Overdue numbers were reported at once with estimates, 40 ms before the exact position arrived. | The last report before a playable segment waits up to 700 ms for its record. |
| After a restart, 5,000 ms were reported as 4,734. | real processes | Arrival times stood for media time, and err by the feeds' offset and by the wait for the first PMT. | Commits carry their end timestamp, for 4 bytes. Arrival times only confirm, to 1 s, that the clock is the same. |
| After a restart and a pause, 4,000 ms were reported as 2,007. | simulator | Queued heartbeats dated the last commit by the time of their reading. | They use the kernel's arrival time. |
| A restart within 10 ms cost everybody 2 s in 8 of 12 seeds. | simulator | Seeders report a new epoch as idle for a round trip, and the restarted publisher took that for a lost feed. | With under 2 s of input, it first sees that report last. |
| A narrow-link scenario had 69 `recovery` violations in 64 seeds, against 18 before. | simulator | An announcement made the viewer request the segment after it too early. | That waits for a manifest or commit: 21. |

Starting a waiting viewer at the first announcement, instead of the first commit, is what lets it play the first segment
at a 2 s delay. At 4 s it seemed to raise the skips of later viewers in a full pool (13 against 4 in 64 seeds, not isolated
from the other changes), so it applies only when the commit would leave under three repair rounds.

## The higher side of a split fails

In seed 8700401 of `--ranges brief`, the standby's side of a split fell below three seeders. Its viewers never return to a lower
epoch, so they skipped until the network healed, although the other side published all along. They now send their last commit
to a seeder whose Welcome shows later media in a lower epoch, and that side continues from it in a new epoch (1ff647b). The
seeder accepts it only if its own side is a whole segment ahead.

| 100 scenarios with a split, and 0.3 to 5 s later a failure of the standby or its seeders | before | after |
| --- | --- | --- |
| skips | 5,335 | 2,087 |
| scenarios that break `recovery` | 6 | 3 |
| that break `deadline` | 23 | 1 |
| with later media under a lower number, which the checker counts as `integrity` | 61 | 4 |

In two of the three, the higher side failed before its first commit, so its viewers had nothing signed that a publisher accepts.
A Reminder with the epoch's record might cover that. The remaining `integrity` reports were not traced to viewers.
On real processes, 16 viewers of such a split skipped 52 of 384 segments before, and none after.
