# The independent promise check

The simulator and `lab` share a checker with the code that they judge, and a shared misunderstanding would pass both.
`tests/audit/run_audit.py` was written from the requirements and from docs/ alone, independently of the product code.
All figures are of real processes on one machine, a 32-core AMD EPYC virtual machine with a load average of 25 to 76.

## Promises and checks

| promise | check | evidence |
| --- | --- | --- |
| Whole source segments, in order, once; one content per number; no media repeated or mixed across publishers | `integrity` | The player's bytes against the publisher's hash, and that hash against a range of the source. Source offsets must increase. |
| Played or reported within 1 s of the deadline, with a reason | `deadline` | Events, for every segment that was published, lies between two that were, or that the router delivered to the viewer: one burst, or three on an emulated link. |
| Quorum before publication and play; three live holders for 30 s, restored in 2 s | `replication` | Seeders' events and the harness's own knowledge of which run, every 50 ms. |
| Seeders hold what they report | `holdings` | A client written from docs/protocol.md fetches and decrypts a segment 20 or 28 s old from every seeder. |
| Caps on what is sent and on what is asked | `upload_cap` | Every sliding second of the capture, and the decoded jobs of `watch`'s requests. |
| Nothing late, with wrong wall clocks | `live_edge` | The time at which the last byte left the pipe. Clocks are wrong by +3 h, -5 h and -1 h. |
| At most two skips after a sender fails | `recovery` | Viewers that got media from the sender in the second before. |
| No skip from a seeder failure, a rolling restart, an overload or random datagrams, or from a takeover; delivery resumes by itself | `continuity`, `load_report` | Every gap in the source bytes played must lie in a period that its fault permits. |
| A seeder that corrupts, withholds, replays, or lies about time or capacity loses 90% of its traffic in 5 s | `corruption_response` | The capture, in periods of 5 s until the end. |
| A replacement seeder catches up, and takes load within 5 s | `uptake` | The capture and its events, in a rolling restart. |
| No media without a valid token or a validated address, none beyond a grant, and no effect on another's connection | `access` | The capture, and clients that ask for 100 Mbit/s, change their port, or close another's connection. |
| Ciphertext on the wire, no key in a log | `confidentiality` | Sampled packets and all logs. |
| A published segment has holders outside each site | `sites` | Seeders' events at the time of publication. |
| A switch starts soon, and the old stream stops | `switches` | Events, and the capture by stream. |
| A page gets every frame once, and preroll starts at a keyframe, lasts at most 3 s and precedes the first play | `browser_frames`, `preroll` | The worker's records against the audit's own demuxer: bytes, timestamps and parameter sets. |
| A page decodes its frames, does not stall, and holds its delay | `pictures`, `screen`, `hls_playback` | The element's frame count, and its position five times a second. |
| HLS has the source's bytes, marks each break, is equal on all origins and is on time | `hls_content`, `hls_delay` | Every playlist and media segment that a polling client got. |
| RTMP changes no coded frame, also through a takeover | `remuxed_media` | The players' frames against the encoder's own copy. |
| No crash, exit status 0 on SIGTERM and at the end of a stream, `watch` under 30 MB | `processes` | Exit statuses and `VmHWM`. |

The scenarios typically have 8 seeders, half of them with two threads, 6 `watch` viewers (three of them on emulated
links of 2% and 60 ms, 5% and 150 ms, 10% and 300 ms) and 30 `load` viewers. Every run also applies mutations to
copies of its records, at least one per check, and does not pass unless each is detected. [Release 0.4.0](#release-040) has the latest counts.

Not checked: a full disk or a closed pipe; CPU overload; loss between seeders; pools of more than 12; the C library; a page's sound;
a site that is cut off from the viewers too.
Most native viewers' links use the product's own `--emulate-link`. source-byte-checks.md has the later checks and runs.

## Findings

| | finding | state |
| --- | --- | --- |
| 1 | When 64 viewers joined a pool with room for about 26, those already playing on lossy links skipped for good: 60 and 85 of 258 segments in two runs. | Fixed: 0 of 258 since. |
| 2 | A viewer that joined with a 25 s live delay ignored the window and played nothing for over 15 s. | Fixed. |
| 3 | After a split, seeders evicted the lower epoch's segments up to 5.5 s early. | Fixed. |
| 4 | A viewer whose four senders failed at once never failed over: for 9 s it sent requests only to them, while four other seeders answered its Hellos. | Fixed: 2 skips in 366 segments. |
| 5 | A corrupting seeder regained 13% of its traffic after 10 s. | Fixed: see dishonest-seeders.md. |
| 6 | With two active publishers and viewers that reach both sides, viewers lose up to 5 s of media that four reachable seeders hold, report the other epoch's segments up to 2.9 s late, or never. `load` counts 4 to 215 `deadline` violations. | Fixed: see fault-handling.md. |

Seen, and not counted as violations:

- While fewer than three seeders are live, a viewer that fetches only published segments reports the lost ones when
  publication resumes, up to 4.4 s after their deadlines, although two seeders answer it. The check accepts that for
  segments of which it got no packet.
- A publisher that continues after a 6 s pause publishes the queued feed with new ingest times. Viewers get seven
  segments with one deadline, and skip about four.
- A viewer on a lossless link often gives `congestion` as the reason for a segment that it learned of too late.

## Counts

| product commit | seed | scenarios | verdict |
| --- | --- | --- | --- |
| 0f1ce78 | 1 | all | `FAIL`, 14 of 15. One violation each of `deadline`, `continuity` and `load_report`, all finding 6. |
| ba5e8a6 | 4 | all | `FAIL`, 14 of 15: `split_network`. |
| 98942fd | 7 | `split_audience` | `FAIL`: one `deadline` item, from the capture error described below. The later rows have the corrected check. |
| 98942fd | 7 | `split_audience` | `INCONCLUSIVE`: no violation, but a new mutation was itself wrong and went undetected. |
| 98942fd | 7 | `split_audience`, three times | `PASS` each time, the last with the namespaces in 172.28.0.0/16. |
| 98942fd | 7 | all | `PASS`, 15 of 15, all 30 mutations detected. |
| 98942fd | 11 | all | `PASS`, 15 of 15, all 30 mutations detected. |

The last two runs took under 3 minutes each, and had no violation of any check:

| check | items, seed 7 | items, seed 11 |
| --- | --- | --- |
| `integrity`: publications and plays | 5,347 | 5,364 |
| `deadline`: viewer-segments | 4,712 | 4,756 |
| `replication`: segments | 869 | 876 |
| `upload_cap`: senders and viewer-seeder pairs | 628 | 622 |
| `live_edge`: plays | 4,477 | 4,487 |
| `recovery`: viewer-failure pairs | 141 | 153 |
| `continuity`: segment boundaries | 4,563 | 4,573 |
| `load_report`: reports | 13 | 13 |
| `holdings`, `corruption_response`, `access`: probes, periods, clients | 3, 5, 4 | 3, 5, 4 |
| `processes`, `confidentiality`: processes, logs and packets | 272, 997 | 277, 1,003 |

`seeder_faults` and `rolling_restart` had no skip in 8,409 viewer-segments, which shows a ratio below 4e-4 and no more.

## After the overload, restoration and pacing changes

Commit 3a9d5c7, each seed run once, at a load average of 16 to 19. Both runs detected all 30 mutations.

| seed | verdict | violation |
| --- | --- | --- |
| 101 | `FAIL`, 14 of 15 | `corruption_response`: the seeder had 11% of its traffic 10 to 15 s after it began to corrupt; the limit is 10%. |
| 102 | `FAIL`, 14 of 15 | The same, 11% at 15 to 20 s. |

No other check had a violation. The two runs together examined 10,709 items of `integrity`, 9,705 of `deadline`, 1,751 of
`replication`, 1,243 of `upload_cap`, 8,958 of `live_edge` and 295 of `recovery`. `corruption` itself had no skip.

The cause is the product: no process waited over 20 ms for a CPU. The failed runs kept no capture, so `corruption` ran 11
more times with `--keep-records`, for diagnosis only (seed 101 three times, and 103 to 110). Their worst periods had 4.2 to
9.8%. No `watch` viewer returned to the seeder, but those that had not used it yet tried it once, mostly for 0.8 to 1.1 Mbit,
against a baseline of 33 to 50 Mbit in 5 s. About five such trials in one period exceed the limit. Each viewer learns of
corruption only by itself, and `compute_load_penalty` favors the seeder that the others have left. Not fixed. Whether the
recent changes made it more frequent was not measured.

The audit has no overload followed by failures, so `lab` ran `MassFailureTest` once per action: seed 101, 40 s, 6 seeders
of 83 Mbit/s and 80 viewers. Three seeders fail at 10.3 s for 4.1 s (142% utilization), and one is killed at 17.5 s.

| action | violations | skips | exempt for utilization | before the first fault | `recovery_checked_count` |
| --- | --- | --- | --- | --- | --- |
| `kill` | 0 | 68 of 3,071 | 65 | 3 | 198 |
| `pause` | 0 | 106 of 3,050 | 85 | 21 | 204 |

No segment due after 17 s was skipped. The machine's CPU was 85% busy, and the viewers' process was delayed by up to 388
and 244 ms, which probably explains the skips before the fault. Narrow home links and restoration from a sole holder
with under 400 Mbit/s were not checked on real processes.

## Overload, the publisher's return, tight caps and lying seeders

Eight scenarios were added. In the first three, `recovery` has only the promise's exemptions, and not the permitted gaps
of `continuity`. First run: seed 201 at 46b10fb, with a load average of about 30.

| scenario | result |
| --- | --- |
| `overload_and_failure`: 133% for 4 s, then one more seeder fails | Passed. 26 skips, all exempt or among the two permitted. |
| `publisher_return`: two seeders fail, then the publisher is cut off for 0.5 to 2 s | Passed, with no skip. |
| `late_publisher_return`: the same for 2.5 to 6 s | **Failed**: five `recovery` violations, for segments that had 0.54 and 0.66 s left when the publisher returned. |
| `tight_restoration`: a sole holder sends the window at 73% of its cap | No `replication` violation. One `continuity` violation was the scenario's error: it forbade a skip while one seeder faced the whole audience. |
| `withhold_media`, `replay_media`, `falsify_time`, `overstate_capacity` | Passed, with no skip. |

All 23 then ran once with seed 202, at ce6bcf3: `FAIL`, 20 of 23, with all 38 mutations detected.

| scenario | violation |
| --- | --- |
| `late_publisher_return` | Four of `recovery`, at the viewers with round trips of 150 and 300 ms. One skipped segment had 1.7 s left. |
| `overstate_capacity` | The seeder kept 12% of its traffic 5 to 10 s after its path narrowed; the limit is 10%. |
| `rolling_restart` | One of eight replacements first served a viewer after 5.3 s; the limit is 5 s. |

In the simulator, with 18 viewers on 7 seeders, a replacement first served a viewer after 5.0 and 5.8 s in two of five
seeds. The first limit of `ReplacementTest` was the audit's 5 s; it is 10 s, since the requirement is "within seconds".

The undiagnosed `continuity` violation of seed 102 was the harness's: a viewer was paused across the release of a segment
that the encoder had sent just before the period in which gaps were permitted.

## After the last fixes

All 23 scenarios ran once for each of two fresh seeds, with the audit unchanged, at a load average of 11 to 27. Both runs
detected all 38 mutations. None of the violations below has a cause in the machine's load: the runs printed no wait of
over 20 ms for a CPU.

| commit | seed | verdict | violations |
| --- | --- | --- | --- |
| e6e9a17 | 301 | `FAIL`, 21 of 23 | 11 of `recovery` in `late_publisher_return`, and 1 of `replication` in `tight_restoration`. |
| 754f5a7 | 302 | `FAIL`, 22 of 23 | 8 of `recovery` in `late_publisher_return`. |

| check | violations and items, seed 301 | seed 302 |
| --- | --- | --- |
| `integrity` | 0 of 8,664 | 0 of 8,621 |
| `deadline` | 0 of 7,648 | 0 of 7,600 |
| `replication` | **1** of 1,369 | 0 of 1,361 |
| `upload_cap` | 0 of 957 | 0 of 947 |
| `live_edge` | 0 of 7,295 | 0 of 7,260 |
| `recovery` | **11** of 228 | **8** of 232 |
| `continuity` | 0 of 7,429 | 0 of 7,394 |
| the other seven | 0 of 2,068 | 0 of 2,053 |

### `recovery` after the publisher returns

Not fixed. Times count from the end of the partition. Viewers 0, 1 and 2 have round trips of 60, 150 and 300 ms, and the
others have no emulated link. One violation of the check can cover two rows.

| seed | deadline | published | skipped by | media sent to them after the partition |
| --- | --- | --- | --- | --- |
| 301 | 201 ms | 83 ms | all six | none |
| 301 | 227 ms | 159 ms | all six; viewer 0 had no failed sender, so it does not count | none |
| 302 | 239 ms | 48 ms | all six | none |
| 302 | 712 ms | 105 ms | viewer 1; also viewer 2, which had no failed sender | none |
| 302 | 825 ms | 70 ms | viewer 2 | none |
| 301 | 1,201 ms | 89 ms | viewer 2 | 710 kB, from 396 ms |
| 301 | 1,222 ms | 159 ms | viewer 2 | 753 kB, from 467 ms |

- The first three rows are borderline. The audit exempts only segments with under 150 ms left. Six seeders paced at
  100 Mbit/s need about 260 ms to send one segment to 36 viewers, so the condition in docs/guarantees.md can be read to
  exempt them. The caps apply to a whole second, though, and would permit a faster burst. The check was left as it is.
- In the next two, the viewers reported `late` and got no packet, with 4 and 2.5 round trips left after publication.
  Success at 5% and 10% loss was not certain, but it was possible. The probable cause is that the viewer judges
  the fetch infeasible; that was not traced.
- In the last two, the first packet left a seeder one round trip after the commit, which left time for only one round of
  repairs at 10% loss. Jobs that already wait at the seeders could save that round trip.

### `replication` from a sole holder with two threads

Not fixed: seed 302 passed with the same server code. With seed 301, a segment had one holder for 2.2 s. The first
holder of that run had one thread, sent each segment once, and finished in 1.6 s. The second had two threads. It stopped
sending to one peer from 0.72 to 1.10 s, while that peer's jobs waited, and sent 45 to 60 Mbit/s to viewers instead. It
then sent about 19 MB, where one copy of each segment is 15.4 MB.

The probable cause, from reading the code and not from a trace: `SendScheduler::set_capacity` sizes the replication
bucket for each thread, so a thread whose budget has just grown has only the tokens of its earlier budget.

### Promises that the audit lacks

Each was checked once at e6e9a17, with real processes on loopback, a 2.2 Mbit/s stream and a keyframe every 3 s.

| promise | result |
| --- | --- |
| Key and token files have mode 0600. | Kept under umask 000. The directory that `keygen` creates then has mode 0777. |
| A full disk or a closed pipe gives a clear error. | Kept: exit status 1 for the output. A full disk under `--events` is logged, and the stream continues. |
| A wrong or expired token gets a clear refusal and no media. | Kept. |
| Only a holder of the seeder key counts, and the operator is told of too few seeders. | Kept, with another stream's seeder key and with a viewer token. Publication resumed by itself. |
| Local HTTP is on loopback, and closed to other origins. | Kept: 403 for a foreign `Origin`, `Host` or `Sec-Fetch-Site`, on three paths. |
| Random datagrams neither grow memory nor disturb viewers. | 191,571 each to a publisher, a seeder and a viewer, from random loopback addresses: under 0.4 MB, and no skip. |
| No secret reaches a log. | Kept, also for six wrong command lines that contain a key or a token. |
| Players continue after a publisher restart. | ffmpeg decoded 25 frames a second again, from `/stream.ts` and from HLS. |
| After a skip, playback resumes at a keyframe. | Kept, with no decoding error. |
| A paused viewer reports the segments that became due as `late`. | **Not kept.** After a 4.3 s pause it reported all four at once, but one as `incomplete` and a published one as `unpublished`. |

## After the fixes for holders with several threads

Three runs at 197cc4a, each once, with the audit unchanged and a load average of 4 to 15. No violation coincided with a
wait of over 20 ms for a CPU. The first run detected all 38 mutations.

| seed | scenarios | verdict | violations |
| --- | --- | --- | --- |
| 303 | all | `FAIL`, 22 of 23 | 9 of 222 for `recovery`, all in `late_publisher_return`; none for the other 13 checks. |
| 301 | `tight_restoration` | `PASS` | None. This seed failed at e6e9a17. |
| 304 | `tight_restoration` | `FAIL` | 12 of 67 for `replication`. |

**`replication` is not fixed for a sole holder with two threads.** The time from the restart of the other seeders to the
last third copy was 1.54 to 1.78 s in the four restorations by a holder with one thread, which include both of seed 303.
With two threads it was 1.83 s for seed 301 and 2.78 s for seed 304, where one segment also expired unrestored after 2.2 s.
That holder, with a cap of 90 Mbit/s, sent about 35 Mbit/s to seeders and 50 to viewers for 1 s. It then sent about
54 Mbit/s to seeders and nothing to viewers for 1.7 s. It sent each segment once, so the rate was the limit. The probable
cause, not traced: `BudgetPool` divides the cap by committed rates, so a thread with viewers keeps a budget that it does not use.

**`recovery` after the publisher returns fails as before.** All six viewers skipped a segment whose deadline was 229 ms
after the partition, which is the borderline case. The viewers with round trips of 150 and 300 ms skipped four more, with
deadlines at 559 ms (both), 875 ms and 1,229 ms. Publication took 81 to 131 ms.

**The change to the crash sample (a838b71) is as strict as before.** The byte comparisons, the flags pattern, the duration
tolerance and the log checks are unchanged, and the expected offset comes from file sizes, not from the product. In 12
encodes, the old cut fell at 5.96 to 6.64 s, once outside the required seventh second, and the new cut at 6.36 to 6.64 s.
The 25 sample unit tests pass on a fresh encode. The change to `test_encoders.py` was read, not run.

## What went wrong in the harness

- libfaketime made `timerfd_settime` fail with `EINVAL`. A small preload library that shifts only `CLOCK_REALTIME`
  replaced it. The first time namespaces shifted only `CLOCK_MONOTONIC`, and the product reads `CLOCK_BOOTTIME`.
- `nice -n -10` did little: with autogroup scheduling it counts only within a session. Processes waited up to 324 ms for
  a CPU, in several scenarios at the same instant, and `load` skipped up to 84 segments as `late`. Each scenario now has
  its own session and priority, and prints the waits from `/proc/PID/task/*/schedstat` beside each violation.
- The holdings probe fetched from the corrupting seeder directly, which looked like 16 to 19% of regained traffic. Only
  traffic through the relay counts now. Finding 5 predates the probe.
- `deadline` first counted a violation when viewers reported late the segments of a publisher from which they were cut off. They now
  have one live delay after the split ends, because reports are in order.
- `split_audience` first permitted any gap during a split, and so passed finding 4, which showed only in the events. Its
  gap is now bounded, and `half_pool_failure` provokes the case.
- One mutation went undetected because its segment expired before the sixth seeder restarted. It now uses a later one.
- `deadline` counted bursts that a partition discarded as received, because the capture precedes the router's `blackhole`
  rules. In a test with two nodes, the capture had all 9 datagrams and the receiver only the 6 sent outside the partition.
  The old check fails two of three saved records of `split_audience` with seed 7. All of the segment's bursts (8 and 12)
  crossed the partition, 0.25 s or more after its start. Those no longer count; a burst during a change of the rules does.
  The check is also stricter: one delivered burst, not three, obliges a viewer without an emulated link to report. On an
  emulated link, a segment with one or two bursts in a split is still unchecked, since the harness cannot see that loss.
- The mutation for that check first gave its single burst to a viewer on an emulated link, and went undetected.

After that check, one corrupt packet in a sender's first 3 s became conclusive. That did not close the breach. Seeds 101
and 102 then ran at the same time: 101 passed 15 of 15, with at most 6.3% for the corrupting seeder, and 102 failed with
10.9%. It also had one `continuity` violation in `mixed_faults`, which is not diagnosed. A small first share for a new
sender is untried.

## A run on the last code

At 3812270, seed 305, run by an author of the code: 21 of 23 scenarios pass. `late_publisher_return` has 6 violations of
`recovery`, and `tight_restoration` 13 of `replication`, with a restoration of 2.9 s or more. I did not trace that one. The
probable remedy is for `BudgetPool` to move budget to a thread whose peers' jobs wait, without making the others shed grants.

## After the verdicts and the single replication thread

Independent runs, each once, with the audit unchanged. Each full run detected all 38 mutations.

| commit | seed | scenarios | verdict | violations |
| --- | --- | --- | --- | --- |
| 34f02c2 | 401 | all | `FAIL`, 22 of 24 | 1 of 7,645 for `live_edge` in `viewer_faults`; 5 of 223 for `recovery` in `late_publisher_return`. |
| 34f02c2 | 402 | all | `FAIL`, 23 of 24 | 7 of 245 for `recovery` in `late_publisher_return`. |
| 34f02c2 | 301, 304, 305 | `tight_restoration` | `PASS`, each | None. Each seed failed at an earlier commit. |
| b37acea | 403 | all | `FAIL`, 22 of 24 | 6 of 8,977 for `integrity` in `paused_standby`; 1 of 233 for `recovery` in `late_publisher_return`. |

**A standby repeated a segment of media: `integrity`, not a known violation.** `publisher0` was paused from 20.03 to
25.51 s. `publisher1` published the segment fed at 23.006 s and was killed at 24.02 s. `publisher0` took over about 20 ms
after it continued, and then published input that had queued during the pause: the segments fed at 23.006, 24.006 and
24.996 s, with ingest times of 25.54 to 25.55 s. All six viewers played the same 524,708 bytes twice. The guarantees say
that a standby publishes only segments whose first byte arrives after its takeover. It happened in one of nine such takeovers.
The machine was busy: around that takeover, `publisher0` waited 33 ms for a CPU and the seeders up to 57 ms.

**A pause during a write: `live_edge`.** SIGSTOP came 1 ms after a `played` event that was 276 ms before the deadline. The
player had read 49,152 of 524,708 bytes, and got the last 12.3 s late. The promise's conditions permit that; the check does not.

**`recovery` after the publisher returns** is the first known violation. The skipped segments behind the 13 violations
were due 377 to 1,083 ms after the partition ended, and were published within 100 ms. At 379 ms, the viewers without an emulated link skipped too.

From the records:

- All twelve restorations by a sole holder took 1.43 to 1.57 s, five of them with two threads (segments up to 28 s old).
- A dishonest seeder kept at most 9.3% of its traffic (`overstate_capacity`, seed 402).
- Paused viewers gave `late` for all 50 published segments that became due during their pauses.
- The publisher logged a verdict within 1.6 s in five of six runs of `corruption` and `conceal_corruption`. **It logged
  none in `corruption` at b37acea**, where the seeder lost all of its traffic anyway. No check requires a verdict.

Promises that are new since d78b6aa and that no check covers: the verdict and its limits against false reports; the reason
`late`; a restarted seeder's 1 s wait under a new publisher; the 32nd of a share for a retry; the accuracy of link probes;
the shares kept at other ratios of corruption than 0.5% and 100%, or with partial withholding.

## After the fix for the paused standby

Independent runs at abcc5d1, which includes the fix (46399f3): each once, at the same time, with the audit unchanged.

| seed | scenarios | verdict | violations |
| --- | --- | --- | --- |
| 403 | `paused_standby` | `PASS` | None; 0 of 325 for `integrity`. |
| 404 | all | `FAIL`, 23 of 24 | 6 of 227 for `recovery` in `late_publisher_return`. All 38 mutations were detected. |

- All six violations include a segment that was due 236 or 317 ms after the partition ended, which is the first known
  violation. `viewer2` (10% loss, 300 ms round trip) also skipped two as `incomplete`, due after 1,246 and **2,322 ms**.
  **The known violation does not cover the latter**: it names 2 s and the next segment, and the viewer played the one between.
- All six takeovers in `paused_standby` came 0.51 to 0.52 s after SIGCONT, and none repeated media. The defect appeared in
  only one of nine takeovers before, so these times are better evidence than the absence of a repeat.
- The publisher logged a verdict in `conceal_corruption`, and **again none in `corruption`**. In both, the seeder had lost
  all of its traffic after 5 s.

Remaining limits of the fix, from reading the code and not tested:

- It waits for a fixed time, not for an empty input. An encoder that blocked on a pipe may need over 0.5 s to catch up,
  and its backlog would be repeated. The guarantees state that presumption; `paused_standby` feeds only UDP.
- A stall of the input thread alone is not detected, because the interval is measured on the event loop.
- A standby whose updates are over 250 ms apart at least every 500 ms does not take over while that lasts.

## Release 0.4.0

The audit was extended by an author who wrote none of the product. The runs below used six reserved cores of a 32-core virtual machine whose load
average was 40 to 100.

### Holes in the audit

| hole | cause | change |
| --- | --- | --- |
| A page that omitted audio would pass. | Worse than that: the sources had MPEG audio Layer II, which the page ignores, so no audio frame had ever been compared. | The sources have AAC. Each frame must appear once, in order, with its timestamp. Seven mutations of each track test that. |
| Preroll was not recorded. | The page dispatches no event for it. | The recorder takes it from the worker's messages. |
| `progress` and `pictures` omitted viewers that switch. | | Both apply to each visit of a stream. `pictures` now counts only the frames that were due, because a page gets segments up to 4 s early. |
| `browser_switches` timed out. | Not the product. Each check and each mutation split the capture by stream again, so the checks took about 3 minutes after a scenario of 80 s, against a limit of 5. | The split is cached. A scenario prints its stack before its timeout. |
| The mutation `delay_skip_report` went undetected. | It added 1.5 s to a handover, which now comes up to 0.8 s early. | It counts from the deadline. |
| `stalls` failed for pages by up to 0.57 s. | It models a player without a buffer, and a page gets its segments early. | `screen` checks the element's position instead: no stall over 0.2 s, and at most 0.5 s behind the live delay. |

New scenarios: three sites of which each is killed, paused or split off while viewers of all transports switch streams; `watch`'s own switches; two CDN
origins, `watch --http` and both browsers behind nginx; segments of 100 and 250 ms with the automatic delay; a live ffmpeg over UDP, SRT and RTMP; and
links of the audit's own that change or fade behind a 750 kB queue, for `watch`, Chromium and Firefox on UDP and TCP.

### Product defects

| defect | evidence | state |
| --- | --- | --- |
| WebSocket viewers skip after a link becomes lossy and distant. | A step from 20 to 300 ms at 10% loss cost four `watch` viewers 11 to 19 s each, 60 of 292 segments, and Chromium and Firefox 19 and 7 s. UDP and WebTransport skipped 0 of 452 on the same steps. No CPU wait exceeded 20 ms. | After b7126632: 15 of 292 and 5 of 160. An expected failure. |
| A WebSocket viewer skips in a fade that is milder than a permitted outage. | 3 Mbit/s for 4 s cost three of four viewers a segment. | Not seen after b7126632, on the same seed. |
| A takeover from another encoder has bounds that are 13 s apart. | 5 of 8 takeovers, with and without a declared delay. The bounds were true. | Documented without a declared delay, so `independent_encoders` now permits it. With one, it is an expected failure. |

A page shows a picture up to 5.8 s after its ingest just after a switch, and is back within 4 s about 5 s later. docs/startup.md describes that start.

### Effects of the machine

- Firefox's page posted nothing for the last 7 s of one run, not even its status. At that time, unrelated scripts that normally take 2 s took 150 s, and the
  next scenarios did not start, which fits a wait for the kernel's RTNL lock. The audit recorded only waits that had ended, and now records a pending one.
  That scenario passed on the next seed.
- The first Chromium of a scenario fell up to 1.3 s behind while the other browsers were launched on its cores, and regained 80 ms a second.
  `screen` therefore starts 15 s after the last launch.
- The recorder's Python process crashed at its exit after the page had reported the stream's end. It now exits without finalization.

### Later runs before the last fixes

| commit | seed | scenarios | passed | violations beyond the expected failures of that time |
| --- | --- | --- | --- | --- |
| b419e5e7 | 501 | the former 62 without a browser | 60 | The wide bounds above, and one undetected mutation |
| b419e5e7 | 503 | 18 with browsers | 11 | The WebSocket defect above, Firefox's silence, and five errors of the audit: `stalls` three times, the start of a viewer with the automatic delay, and the recorder's crash |
| b7126632 | 506 | 75 without a browser | 69 | The first four rows below, one undetected mutation, and packets of an old stream from a seeder that was paused at the switch |
| bc775b82 | 508 | 20 with browsers | 18 | The last two rows below |

| finding | evidence | state |
| --- | --- | --- |
| A duplicated datagram is taken for a loss, and 0.44 or 0.64 s of intact media are discarded and reported. | Two of four runs of `duplicated_datagrams` with AAC. The encoder's output differs between runs; on the same bytes, b419e5e7 and the later code failed alike. Both times, a datagram of null packets was duplicated just before one with null packets, a PAT and a PMT. | An expected failure |
| A takeover reports a gap from 0 to 1,050 ms although nothing is missing. | The standby's SRT feed had returned 7 s earlier. It repeated on the same seed. | An expected failure |
| A fade costs a WebSocket viewer one more segment than the scenario permits. | One of 388 segments | An expected failure |
| A WebSocket viewer at 5% and 150 ms skipped a segment as a crowd filled the pool. | One of 234 segments, beside a CPU wait of 43 ms. It did not repeat on the same seed. | Not traced |
| Preroll lasted 4 s, where docs/startup.md says 3. | Firefox switched while a site was paused, and its download took 2.6 s. Every frame was right. | Open. It harms nobody, and the check keeps the documented limit. |
| A Chromium page posted nothing after its first 0.5 s, so `browser_switches` did not complete. | The recorder chains its requests, so one that fails ends the record. Chromium aborts requests when it notices a new network interface, which is the probable cause. This may also explain the earlier timeout and Firefox's silence. | Open: the recorder should repeat a failed request. |

### Reproductions of earlier bugs

Earlier reviews left 177 scripts, each of which shows one bug on real processes. They are not in the repository. At b419e5e7, the 170 that do not saturate
their cores ran at low priority: 148 passed, and 22 did not. Those that could not run were repeated from an adapted copy.

| scripts | class | result |
| --- | --- | --- |
| `dropout_after_first_frame_is_played_unreported`, `file_retry_reports_played_media_as_skipped`, `file_standby_runs_ahead_during_outage`, `gap_after_short_segment_is_overstated`, `new_publisher_on_later_feed_repeats_media`, `pipe_restart_overstates_gap`, `reconnecting_player_misses_a_played_segment`, `restart_before_first_play_overstates_gap`, `second_stream_start_is_lost_unreported`, `superseded_end_marker_stops_viewers_later`, `two_standbys_let_stream_end_early` | Outdated: they cannot parse a `gap` event. | All 11 pass once they ignore it. |
| `aliased_seeder_is_asked_for_more_than_its_cap` | Outdated: it parses wire version 3. | Passes with the audit's decoder: at most 2.8 of 3 Mbit/s. |
| `events_file_is_corrupted` | Outdated: it waits for a file of exactly the size limit, which the file no longer reaches. | Passes when it waits for 100 bytes less, and 5 s. |
| `last_frame_covers_hls_fallback` | Outdated: one seeder's restart no longer moves the page to HLS. | Passes when all seeders restart. |
| `current_webtransport_draft_is_refused`, `http3_violations_are_ignored` | Missing tool: aioquic | Both pass with it. |
| `library_stop_waits_for_a_name_lookup` | Missing file: the library was not beside the copied executable. | Passes with it. |
| `firefox_140_gets_no_media` | Missing tool: Firefox 140 | Not run. |
| `alerts_fire_at_common_scrape_interval` | The loaded machine: only 74 segments were published in 80 s. | Passes unchanged. |
| `browser_misses_only_live_bootstrap_seeder` | Product defect, a known issue: Chromium limits failed handshakes. | Fails, twice. |
| `udp_loss_of_16_packets_unreported` | Product limit: plain UDP cannot show that loss, and the input is marked as unverified. | Fails. |
| `srt_close_loses_last_media` | Documented limit: ffmpeg exits without sending its last frames unless its URL has `linger`. That cause was not traced in this run. | Fails with 248 of 250 frames; the original bug lost about 50. |

### The final code

The executable of bc77d482 and the page of d7c90751 ran all 95 scenarios once, with seed 601 and the audit of bc775b82, on six cores. A large simulation and then
CI used the machine's other cores. The verdict is **`FAIL`, 92 of 95**. The recorded viewers played 37,203 segments through 162 takeovers, and none got wrong, repeated or unreported media.

| scenario | result |
| --- | --- |
| `websocket_overload` | `FAIL`: the WebSocket viewer at 5% and 150 ms skipped one segment 1.5 s after a crowd had joined, beside a CPU wait of 57 ms. The same viewer did so at the same time with seed 506, so it is probably the product: two of four runs. It has no expected failure. |
| `browser_site_loss` | `FAIL`: 4 s of preroll after a switch during a site's loss, as with seed 508. docs/startup.md now says so, and the check still has 3 s. |
| `browser_switches` | `INCONCLUSIVE`: no violation, but the mutation `skip_after_failure_and_switch` went undetected. Probably the first seeder that was killed served no recorded viewer; that was not traced. The other 116 mutations were detected. |

Four expected failures showed: the late return of the only publisher, a browser's slow reconnection, WebSocket after a change of its link, and the wide bounds with two encoders.

| check | violations | items |
| --- | --- | --- |
| `integrity` | 0 | 49,588 |
| `deadline` | 0 | 36,504 |
| `replication`, `sites` | 0 | 8,307, 342 |
| `upload_cap` | 0 | 3,667 |
| `live_edge` | 0 | 36,961 |
| `recovery` | 0 | 698 |
| `continuity` | **1** | 37,511 |
| `gap_reports`, `gap_bounds` | 0 | 36,411 each |
| `browser_frames`, `screen` | 0 | 6,468, 8,004 |
| `preroll` | **1** | 64 |
| `hls_content`, `hls_delay`, `hls_playback` | 0 | 1,202, 286, 16 |

The other 17 checks had no violation. The counts exclude the expected failures.

Of the 170 reproductions, 165 passed from the adapted copy, 16 at a time on ten cores. Four are as in the table above: the Chromium defect, the two limits, and the missing Firefox 140.
`loss_step_skips_behind_short_seeder_queues` skipped 815 of 11,628 segments there. On three cores at a high priority it skipped 0 of 11,693, and b419e5e7 beside it 0 of 11,695, so that was the machine.

The seven that need idle cores ran beside CI, and **six have no valid result**. `revocations_stall_seeders` passed. Five refused to run, because their cores were busier than they require.
`large_pool_does_not_recover_from_a_restart` failed, but its cores were 99% busy before the restart, so that shows neither a defect nor its absence.

## Tests for the three outdated scripts

| script | test |
| --- | --- |
| `aliased_seeder_is_asked_for_more_than_its_cap` | `SenderAliasTest.ProcessHasOneConnectionAndKeepsItsBudgetAtAnotherAddress` permits no second budget, where the script allowed 2% over the cap. |
| `events_file_is_corrupted` | `test_events_stay_whole_lines_and_block_no_seeder` has the size limit and the torn line. No test had the script's real report and page settings, so `test_events_option_refuses_a_real_report_and_the_settings_of_a_page` was added. |
| `last_frame_covers_hls_fallback` | `test_blocked_page_reports_what_it_missed_and_a_stopped_player_uncovers_the_video` requires a hidden canvas after a player with a picture is destroyed, which every move to HLS does. |
