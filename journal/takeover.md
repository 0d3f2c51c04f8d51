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
[performance.md](../docs/performance.md#publisher-takeovers) has its result. The gain of part reuse was not measured by itself.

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
| A narrow-link scenario had 69 `recovery` violations in 64 seeds, against 18 before. | simulator | An announcement made the viewer request the segment after it too early. | That waits for a manifest or commit: 21. |

Starting a waiting viewer at the first announcement, instead of the first commit, is what lets it play the first segment
at a 2 s delay. At 4 s it seemed to raise the skips of later viewers in a full pool (13 against 4 in 64 seeds, not isolated
from the other changes), so it applies only when the commit would leave under three repair rounds.
