# Messages in a pause of the publication

All figures are simulated, unless stated. A message is any datagram between a viewer and a seeder except a media packet, so a burst counts once.

## Problem

A takeover raised the viewers' messages fourfold in a busy pool, and on real machines it caused 94% of the skips ([where-the-time-goes.md](where-the-time-goes.md)).
A temporary trace decoded every message of 300 viewers with the match's links and 24 seeders. Steady play is 6.5 messages to seeders and 10.7 from them for each viewer-second. The trace showed that the takeover was the mildest pause:

| cause | when | cost for each viewer |
| --- | --- | --- |
| Commit requests for a segment that has not ended, with the copies of the last four rounds | Every second of a long pause | 30 a second |
| Copies of the waiting jobs, which always have few rounds left, and separate cancellations | The same | 12 a second |
| A poll of every sender after each 450 ms of silence | Any pause | 7 a second, and their answers |
| Probes for a seeder with a later commit | Any pause | 20 in 3 s, and their answers |
| Requests for announcements | Any pause | 4 |
| A Status from each sender for each part, until a request happens to end the announcements | The end of a pause | 30 a second |
| Polls of the senders whose announcements of the epoch were on their way, jobs for the old epoch because another's edge seemed to end its segment, and their cancellations | A takeover | about 7, and 5 answers |
| Jobs and commit requests for the number that a publisher leaves out at a gap | 3 s after a gap | 30 |
| Jobs that arrive before their parts, because the successor's feed is later | **For minutes after a takeover** | 14% more requests and 30% more bursts |

The last one was unexpected. A successor keeps its predecessor's ingest times, and returns to its own by 0.5 ms a second. Viewers timed their jobs by those, so each job waited at its sender, and the repairs in it left as a burst of their own.

## Design

`Subscription::is_idle` is the one state: no media has arrived for two parts, the commit is overdue, and no backlog explains that. [The manual](../docs/fetching.md#pauses-of-the-publication) lists what follows from it.

The single poll leaves one round trip and a timeout margin before all senders would be polled, so an outage of the link or the pool is noticed as early as before. One sender that dies in a pause is noticed within about 1 s
while jobs wait, and 1.8 s otherwise, instead of 0.5 s. When media is due from it, its job times out as it always did.

## Gains

Messages to and from seeders for each viewer-second, with one seed. The fault is at 18.4 s. Each column adds to the previous one, and shows the first version of its changes.

| pause, seconds | before | announcements, commit jobs, single polls, probes, epoch polls | cancellations, last-round repairs, unused numbers | the feed's lag, site probes |
| --- | --- | --- | --- | --- |
| Takeover, first 3 | 10.3 + 17.2 | 8.4 + 14.8 | 8.3 + 14.6 | 7.5 + 13.4 |
| Takeover, next 5 | 7.4 + 14.0 | 7.4 + 14.0 | 7.4 + 14.0 | 6.0 + 10.2 |
| Takeover with sites and busy seeders, first 3 | 13.9 + 17.1 | 11.2 + 17.1 | 11.0 + 16.2 | 10.1 + 14.8 |
| No publisher, first 3 | 18.7 + 11.5 | 8.8 + 7.5 | 8.7 + 7.4 | the same |
| No publisher, next 5 | 47.6 + 13.8 | 15.3 + 11.9 | 9.9 + 8.5 | the same |
| An encoder stall of 2 s, first 3 | 17.3 + 25.1 | 10.9 + 15.9 | 10.9 + 16.0 | the same |
| A publisher paused for 1.2 s, from 3 to 8 | 12.7 + 11.2 | 12.6 + 10.9 | 6.5 + 11.0 | the same |

The changes within one column were not measured separately; the first table attributes the messages to them.

Several of these gains were then given back, because they cost skips elsewhere:

| first version | cost | final version |
| --- | --- | --- |
| Three probes, then single ones at least 250 ms apart | In a split that cuts off all senders, 6 skips of 1,600 viewers against 0 | The first 750 ms of the search are unchanged, and then its intervals double. |
| No announcements until two parts are overdue | With segments of 250 ms, 17 skips in six runs with seeder kills against 0 | An overdue commit always asks for them. |
| No announcements while bursts arrive | After two stalls of a busy pool, `recovery` violations in five of six runs against none. A Status is all that a sender with a CPU backlog sends. | The same |
| Any silence is idle, and a seeder always limits its announcements of parts | Five tests without a pause failed with their fixed seeds, such as a pool's restart and a nearly full pool. Over 60 seeds the latter skipped in 13 runs against 11, so that may be chance. | Only an overdue commit without a backlog is idle, and a seeder limits them only while a commit is overdue. A stream's first segment is therefore announced as before. |
| A viewer of busy seeders is idle as early as any other | `BusyPoolTest.FaultOfAllSeedersBreaksNoPromise` failed in `RestartOnASharedCore` with one of eight seeds, and in `LongStallOnASharedCore` with three. Probably, seeders that resume answer before they have the backlog, which looks like a pause. | See the next row. |
| Such a viewer is idle after 3 s without media, and a restarted seeder takes its restored commits for overdue | `SpareCpuTest`'s `TwoRestarts` skipped one segment, which may be chance: with and without the change, it skips in two of six seeds. After a stall of 5 s, `ViewerThatResumesAtOneSenderKeepsItsPriority` had four `recovery` violations with one of four seeds. | A viewer is never idle while its pool reports a delay, and the silence counts from the end of whatever explained it. A commit from before a seeder's start is not overdue. The three were not measured separately. |
| A Status without media postpones the probe of another site | Not measured. It conflicted with the later fixes for the loss of a site. | Dropped, so the last column of the first table of gains includes a gain that the final version lacks. |

`PublicationPauseTest` measures the final version, as messages in both directions over those of steady play:

| pause | seconds | ratio |
| --- | --- | --- |
| Takeover | the first 3 | 1.18 |
| Takeover by a later feed | 4 to 12 | 0.95 |
| Encoder stall of 6 s | the first 10 | 1.34 |
| No publisher | the first 14 | 1.09 |
| An unused number | 3 to 6 | 1.20 |
| Before a stream, and its first 3 s | 12 | 0.98 |

**The aim of 1.0 is missed** in the first seconds of a pause.

On real processes (`lab`, 60 viewers and 10 seeders on a busy machine, one run each, a version shortly before the final one), the kernel counted all UDP sends a second, including those between servers.
Without a publisher they rose from 2,030 to 4,560 before the change and to 2,590 after it. After a takeover by a feed that is 250 ms later, they stayed at 2,540 before and 2,230 after it, against 2,300 in steady play. No viewer skipped a published segment.

## Wrong guesses

- I took the lag of a later feed to be part of `ingest_duration`, which would also have lowered the stream's rate. A correction for that changed nothing: the lag is in `commit_delay`.
- I expected the backlog's bursts to be the spike. They reach 19 a second for a quarter of a second, against 15 at the peak of each steady second, because the viewers' round trips spread them.
  Statuses without media were 25 a second. The backlog is therefore not delayed: in a saturated pool, any idle time would only prolong its draining.

## What remains

A takeover cannot cost as little as steady play, because all media still arrives. Each sender must also announce the epoch and get new jobs: 8 messages, or 15% over 3 s.
The search for a seeder with a later commit costs about 24 messages in the first 2 s, and a viewer cannot tell a pause from a split without it.
In a long pause, the jobs that move to the next segment once a second cost as much as steady play. They save a round trip when a publisher returns with a backlog.

On fresh seeds, before and with a version shortly before the final one: `changing_links_search.py` skipped 1 and 0 of 51,470 segments in 12 scenarios, eight measured 4G traces 9 of 848 with both, and `low_delay_worst_link` and `worst_link` nothing at a quarter of their size.

In `large_pool_86_percent` with seed 5711, where a site fails together with the publishers, the peak was still 19.5 messages to seeders for each viewer-second, against about 25 with other seeds of 0.4.0. That run had the first fixes for the site's loss too, and skipped 7 of 396,217 segments.

The final version, on fresh seeds, skipped 0 of 234,749 segments in 60 scenarios of `changing_links_search.py`, and 0 of 398,449 in `large_pool_86_percent` with seed 9131. Neither had a violation. The pool's peak of messages was not measured again.

**The peak after the loss of a site remains.** `PublicationPausePeakTest` is its expected failure: the worst second has 4.9 times the messages of steady play without the change, and 4.8 times with it.
Without the change, the cases of `PublicationPauseTest` have ratios of 1.40, 1.24, 2.22, 2.99, 1.75 and 0.98, in the order of their table.
A long pause in a pool that keeps reporting a delay costs as many messages as before, because its viewers are never idle.

On real processes, viewers of 0.4.0 and of the final version played byte-identical output through a takeover by a feed that is 250 ms later, from servers of either version (one run each, four viewers).
