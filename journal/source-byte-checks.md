# Judging runs by the encoder's bytes

## Problem

At f2dcd1d the checker, `load` and the audit counted segment numbers. A number does not always stand for media:

- Media that reached no running publisher had no number. `load` counted 8.0 skipped segments per viewer in an audit run
  in which each recorded viewer lost about 36 s.
- In a split network each second of media has two numbers. `load` counted 20.4 skips per viewer where recorded viewers
  lost at most 2 s.
- A standby that continues at the next byte publishes parts of segments, and numbers them seconds after their ingest.
  The checker paired each number with the last segment handed to the publisher, so it could not have judged that.
- A viewer that never started broke no promise, so a run in which nobody played could pass.

## How the checker finds a segment's media

| option | result |
| --- | --- |
| Trust the signed position | The position is what is under test. Only `load` does this, because it has no source. |
| A table of the source segments' hashes | Cannot place a partial segment. Each `lab` process would hash the whole stream, 2.7 GB for a match, before it starts. |
| Search a copy of the stream | The audit does this on real MPEG-TS, where a run is 74 MB. |
| Let every 8 bytes encode their own offset | Chosen for scenarios. One multiplication locates any range, and regenerating it proves that it has no hole. |

The first two were rejected on paper and not built. Each publisher's recorder decrypts the first part that leaves the
process, so unpublished segments have a position too. Segment sizes and all other draws of a seed are unchanged.

The audit's first search took the first match. A feed that dies while the segmenter holds packets leaves a segment of
564 bytes of tables, which matched 27 s earlier and was reported as repeated media. The search now starts at the end
of the previous segment.

## Counts and verdicts

**What the encoder produced.** `every_fault` kills its only publisher for 3 s. It counted the one open segment; it now
counts four, 400 of 14,883 viewer-segments, which is above that file's `max_skip_ratio` of 0.015 for any protocol.
Raising the limit would have changed the verdict of users' stored scenarios in the same way. Instead `skip_ratio` counts
everything, and the limit leaves out exactly the segments that the faults withheld from every publisher.

**Unstarted viewers** fail a run unless refusals are expected. Stored overload scenarios have no such key, and say it
with a `max_skip_ratio` of 0.9, so a limit of 0.5 or more implies it. Allowing the same share of unstarted viewers as
of skips was rejected: a limit of 0.015 would have passed one unstarted viewer in 100.

**Stalls** were measured against the signed ingest time, which moves with a standby's later feed. They are now measured
in media time. On real processes at f2dcd1d, a takeover by a standby whose feed is 300 ms later stalls players for 100 ms.

**Serving.** A sender now counts as serving a viewer for 2.5 s after its last media, not 1.5 s, so that `recovery` also
applies to senders that take turns. This can only add violations.

## The false `replication` report of search seed 7710165

At f2dcd1d with `early_fetch=on`, a segment "was published with 2 holders", although three seeders had stored it 4 ms
earlier. The checker's own client had voided one claim. That seeder is paused for 2.43 s of every 4.13 s. The client
reconnects after each pause, and sent its request only at its next attempt, 1 s after the Hello. A trace showed three
attempts without any request: an unanswered Hello at the end of a pause, an answered one 1 s later, and a new Hello
after the next pause.

The request now follows the Welcome at once. Unanswered Hellos still count as attempts, so a seeder that accepts no
client still trips the check. With only this change, f2dcd1d passes the seed. A test with a seeder that runs for 0.6 s
between pauses had five refuted claims before, and has none.

## The audit at f2dcd1d

Real processes on one machine, `tests/audit/run_audit.py --seed 1`. Every scenario below fails.

| scenario | what it found |
| --- | --- |
| `takeovers_*`: 54 takeovers | Each cost each of the six recorded viewers media: 324 gaps. In 252 places the reports differed from the missing media. |
| `independent_encoders` | Gaps of up to 2.7 s with a 2 s keyframe interval; 216 frame violations in three viewers. |
| `killed_encoder` | All viewers exit with status 0 while the standby publishes. |
| `late_standby` | 1.0 s is played twice, and the stream is then 3.1 s late. |
| `long_pause_udp` | Media that is 13.6 s old is published as live; segments have holes; a 17 s gap is reported as two segments. |
| `publisher_faults` | A lost feed of 5.2 s is not reported. |
| `missed_takeovers` | Cut-off viewers never report published segments. |
| `split_network` | Played media is reported as skipped. |
| `null_packet_feed` | No takeover: 12.3 s are lost without a report. |
| `end_during_takeover`, `end_during_outage` | Viewers do not exit. |
| `file_without_quorum` | 10.5 of 13.1 MB are published, with exit status 0. |
| `clock_regression` | Viewers play nothing after the restart. |

That version's reports have no duration, so the audit takes 1 s for each.

## What the instruments found in the seamless takeover

| finding | found by |
| --- | --- |
| A successor matched a final segment of a few table packets at the wrong offset, and published played media again. | `takeovers_*` |
| A feed loss of under 1 s left an unreported hole inside a segment, although the standby had the bytes. | `short_failures_*` |
| A standby on a pipe still read it only once it had seeders, and stayed 3 s behind. | `late_standby` |
| Two skip reports had the same segment number. | `long_pause_pipe` |
| Three nominal segment durations overstated a 3 s gap by 167 ms. | `load` in `publisher_faults` |
| A publisher that restarted within 0.5 s took the epoch before the standby, without the media. | simulated fault schedules |
| Viewers followed a split-off minority of the seeders, although the majority held the same media. | `--ranges brief`, seed 634 |
| `getifaddrs` waits for the kernel's RTNL lock. While the audit removed network namespaces, all seeders stopped for 3 s, and later both SRT inputs for 12 s. | scenarios that run at the same time |

The last looked like an overloaded machine. It was told apart by the same wall time in unrelated scenarios, with no
wait for a CPU, and by the roles that kept running. The simulator has no segmenter and no kernel, so it can show
neither that nor the first three.

After a gap, the publisher repeats the PAT and PMT before the keyframe if the gap took them. The audit first reported
that segment as not consecutive. It now accepts copies of the source's two tables there, and nowhere else.

## Browsers as recorded viewers

Chromium and Firefox replace two of the six recorded viewers, so ten existing scenarios and all checks apply to them.

| question | options |
| --- | --- |
| What is a browser's output? | The `played` event's hash is the product's own statement. The recorder copies the bytes at the decoder's input instead. They lack tables and null packets, so their tracks are compared with the source range that has the hash. |
| Which link? | The kernel had no netem, and a relay hides the seeders' addresses. Two TUN devices with a queue between them are independent of the product, and pass the router's capture and partitions. |
| Which packets are media? | QUIC hides the type, so the size decides. A browser's requests cannot be checked against the caps. |

The `pictures` check was added because Chromium got every byte right and decoded no frame.

## Findings from 47fdd26 on

| finding | scenario | state |
| --- | --- | --- |
| A feed loss of 3 to 135 ms was played as an unreported hole, although the standby had the bytes. | `short_failures_*`, `packet_loss` | Fixed. |
| After an outage with a plausible continuity counter, a segment had one datagram from behind the gap. | `common_failures` | Fixed. |
| Gap durations were wrong by up to 285 ms, where arrival times stood in for media time. | `publisher_faults`, `common_failures`, `tight_restoration` | Fixed, in two rounds. |
| Chromium showed no picture with MPEG Layer II audio. | `browser_*` | Fixed. |
| Firefox never reconnected to a restarted seeder, and Chromium not within 10 s of an outage of 25 s. | `browser_rolling_restart`, `browser_missed_takeovers` | Fixed. |
| A stall of the pool for 1 s cost 2 of 9,005 viewer-segments. | `pool_stalls` | Repairs get more copies. No skip in the runs since, which are too few to prove it. |
| A starting seeder or SRT listener waited up to 25 s for the RTNL lock. | several | Fixed. The listener starts from `/proc/net/fib_trie`. |
| After all servers restarted, one viewer skipped the first new segment 2.1 s before its deadline, and reported its number twice. | `clock_regression` | Fixed; see below. |
| After the only publisher was cut off for 6 s, Chromium skipped 12 of the next 14 segments, with its events on time. Seeders sent media that it did not count as received. | `browser_publisher_faults` | Fixed; see [browser-viewer.md](browser-viewer.md). |
| Viewers skip segments that are published under about 1 s before their deadlines. | `late_publisher_return` | Open: the first known violation of `recovery`. |
| `load` reports "later media" under a lower number when both feeds stall around a split. Both epochs may publish then, so this is probably a false report. | seed 601 | It was false; see below. |

One limit changed. The 2 s in which a cut-off viewer must reconnect were written for UDP, and browsers at 10% loss and
300 ms took 2.1 to 4.9 s. A browser now has the 10 s of docs/browser.md, and must report within 1 s of its first media.

## All runs

Real processes on 24 cores of one machine, with a load average of 25 to 145 from other work. Each run of all
`takeovers_*` has 54 takeovers, six of them by a standby whose own site is split off.

| commit | seed | passed | others |
| --- | --- | --- | --- |
| 47fdd26 | 501 | 41 of 45 | Short feed losses (2), a gap duration, `late_publisher_return`. |
| 47fdd26 | 502 | 1 of 4 | `pool_stalls`, and two errors of the new harness. |
| 47fdd26 | 503 | 1 of 11 | The browser findings, a gap duration, the SRT listener, and a pipe that the harness kept open. |
| bf5e7e3 | 504 | 3 of 6 | `packet_loss`, Layer II audio, `late_publisher_return`. |
| 28a39a5 | 505 | 7 of 8 | A gap duration. |
| d4f93b4 | 506 | 55 of 62 | `common_failures`, a gap duration, seeders' starts (2), browsers' 2 s (2), `late_publisher_return`. |
| 3bd1fa8 | 507 | 17 of 19 | Gap durations. |
| e1ecddd | 508 | 12 of 21 | The RTNL lock (6), browsers' 2 s (2), `pool_stalls`. |
| 19ef542 | 509 | 3 of 7 | Chromium's priority (2), browsers' 2 s (2). One passed when repeated for diagnosis. |
| 1a0e35b | 511 | 4 of 4 | |
| 472d100 | 601 | 33 of 62 | The harness's GIL (28), `late_publisher_return`. |
| d01af2d | 602 | 59 of 62 | `clock_regression`, `late_publisher_return`. `takeovers_srt_1s` is inconclusive: `load` skipped 57 segments after a site's loss, while processes waited 227 ms for a CPU. |
| d01af2d | 603 | 6 of 6 | |
| 7050bc4 | 604 | 60 of 62 | `late_publisher_return`, and Chromium in `browser_publisher_faults`. |
| 68bbdc4 | 605 | 54 of 64 | On 8 cores. `packet_loss`, `late_publisher_return`, and eight browser scenarios that overloaded those cores. |
| 3fb5fb9 | 606 | 52 of 53 | On 8 cores, without browsers. `late_publisher_return`. |
| a9b1805 | 607 | 63 of 64 | On 22 cores, with four browser scenarios at a time. `late_publisher_return`. |

With seeds 602 to 604, recorded viewers skipped 0 of 12,276 segments in the 162 takeovers of `takeovers_*`, and `load`
57 of 61,406. With seeds 605 to 607 and as many takeovers, they skipped 0 of 12,296 and 0 of 61,504.

| check | violations with seed 607 | items |
| --- | --- | --- |
| `integrity` | 0 | 27,493 |
| `gap_reports` | 0 | 22,761 |
| `deadline` | 0 | 23,292 |
| `live_edge` | 0 | 23,086 |
| `replication` | 0 | 4,249 |
| `upload_cap` | 0 | 2,684 |
| `recovery` | 2 | 461 |

What went wrong in the harness:

- Firefox stops all QUIC traffic while it waits for the RTNL lock. Five instances resumed within the same second, which
  told it apart from a fault of the viewer. Each violation now names such a wait.
- The first probe of that lock was `socket.if_nameindex`, which waits with the GIL. It stopped the encoder and the players
  for up to 35 s in the run with seed 601. The SRT feeds then had holes, probably from a burst that overflowed
  `srt-live-transmit`: 55 violations of `integrity`, with gap reports that did not add up. See below.
- Chromium resets its nice value to 0 or 5. During builds it measured round trips of 1.3 s, and skipped for up to 13 s.
  Its events were late too, but the Chromium finding looks similar and may have contributed.

## The last open findings

**The early skip in `clock_regression`.** The viewer skipped the first new segment exactly 0.7 s after its publication, the
wait for an entry without a clock. A commit also arrives in a Welcome, but only senders gave clock readings, so this happens
to a viewer that needs longer to get a sender. Without the clock it could not measure the gap either, and later reported that
under the same number. A unit test reproduces both.

| option | result |
| --- | --- |
| Add the Welcome's reading to the clock estimate. | Not built: any of 60 candidates could then move the deadlines of a new epoch. |
| Wait longer for the clock. | Not built: a segment that is really overdue must be reported within 1 s. |
| Use the reading only to postpone reports and to measure gaps. | Chosen. |

**The gap that was off by 138 ms** came from arrival times. Commits already had the stream's timestamp, for restarted
publishers. The viewer now waits for the new timeline's first commit and uses that too. In 200 simulated restarts with six
viewers each, played and reported media added up to within 1 ms.

**The 55 `integrity` reports over SRT** had two causes. A run that froze the encoder for 5, 20 and 10 s reproduced them.

- The harness lost the bytes: its burst overflowed the UDP socket of `srt-live-transmit`, with 7,254 `RcvbufErrors`. The
  publisher passes on holes of under 100 ms and logs them, as documented.
- The product measured the gaps wrongly. Within a burst, timestamps run ahead of arrival times, so it took them for another
  encoder's. 23.1 s of missing media were never reported. It now allows for the time by which a stall has put the feed
  behind, and the same run's error is 6 ms.

**`load`'s "later media".** In a split network whose two feeds had different holes, the lower epoch published media that
the higher one lacked. `load` cannot know of a split, so it now accepts an epoch that continues. It still reports one that
begins below an earlier number, and each viewer's own order is checked as before. `sim` and `lab` keep the strict check.

## The failures with seeds 605 to 607

- **`late_publisher_return`** broke `recovery` 1, 1 and 2 times, always for the viewer at 10% and 300 ms. The first two
  segments were published 0.45 and 0.66 s before their deadlines. It remains open.
- **`packet_loss`** lost two datagrams that had 14 null packets and nothing else. The publisher ignores that by design, so the
  segment lacked them although the standby had them. The docs now say so, and each loss of the audit lasts until it has
  taken audio or video. No check changed.
- **Sixteen browsers on 8 cores** made processes wait up to 0.4 s for a CPU. Five scenarios were inconclusive, and three
  failed with four plays that were 0.05 to 0.9 s late. All 11 browser scenarios passed with seed 607 and `--jobs 4`.

## Findings of an independent review

**A site that restarts during a split repeated media.** Its publisher begins a new timeline with a higher epoch, which
overlaps the other side's. Viewers clamped the negative gap to 0, played 1 to 2 s again, and reported played media as
skipped. eae6ca3 does the same. A segment of another timeline now counts as passed if it starts before the played
media ends.

These are 600 simulated splits of two sites with five seeders each. The higher side's publisher, feed, seeders or whole
site fails, or a third of the viewers is paused or cut off, or both.

| scenarios with | 1ff647b | a9b1805 |
| --- | --- | --- |
| media played twice | 35 | 0 |
| a wrong gap duration | 76 | 32, of which 31 are under 10 ms, with two encoders |
| a skip that is reported late | 30 | 26 |
| more skips than `recovery` permits | 18 | 18 |
| later media published under a lower number | 175 | 175 |

The skips of the viewers without a fault rose from 3,407 to 3,604. The remaining violations are not diagnosed.

| suspicion | result |
| --- | --- |
| The filter for duplicated plain datagrams drops genuine ones. | Confirmed. In a test picture with x264's filler, 277 of 300 single losses cost further datagrams, and 17 then left no counter error. The filter was removed. |
| `frame_num` shows losses in intact streams. | Only at a splice without an IDR picture, which becomes a reported gap. 28 loops that start at an IDR picture were unchanged. |
| The faster detection causes takeovers when the pool stalls. | No. In 360 simulated pauses and partitions of 0.25 to 1 s, takeovers fell from 24 to 12, and skips from 36 to 0. |
| A false age of the Hello makes viewers play late. | Not with one liar among 13 simulated seeders. Twelve liars caused 7 late plays, but could also falsify their clocks. |
| Packets that are encrypted again reuse a keystream or carry wrong bytes. | By reading, no: they never leave the viewer, and must match the signed manifest. |
