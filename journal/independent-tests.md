# Independent tests of 0.4.0 and of its fixes

Model testers who had not written the code ran the real programs under faults, with checkers of their own. Each find has a file in `bugs/`.

| what was tested | finds | regressions among them |
| --- | --- | --- |
| 0.4.0: the core, with about 128,000 played segments checked byte by byte | 6 | |
| 0.4.0: inputs, outputs and the library | 5 | |
| 0.4.0: the operator's tools | 9 | |
| The fixes of inputs, revocation storage and the seeder's limits | 4 | 2 |
| The fixes of continuity and of streams in a pool | 6 | 4 |
| The fixes of the page, tokens and reports | 8 | 7 |

Of those 38 scripts, 37 pass at 6e32c7ee. The other is the [CDN credential of 0.4.0](../docs/known-issues.md#an-upgraded-cdn-origin-refuses-credentials-of-040).
Thirteen regressions in one pass means that the second fixes need testers too. They have had none.

At the same commit, 83 of the 84 scripts for the faults that were worked on pass; the split's numbers remain. Of 170 earlier scripts, 163 pass, two show known
bugs and three are outdated. One showed [a further regression](bugs/resent-clip-passed-for-a-very-late-copy.md), which no tester had found and which is fixed. One failed once, and is the first lead
below. The scripts that saturate their cores, and most of those at the limits, were not run.

## Leads

None has been reproduced or traced. Each was seen once unless stated.

- A viewer that joined during a still picture recorded no keyframe at all (`join_during_still_picture_lacks_keyframe`, on a busy machine; its rerun passed).
- In a rolling upgrade with a key replacement at the same address, old seeders learned the key late, and viewers skipped 1 s. Six other upgrades skipped nothing.
- A second `--replaces` of the same old key cost every running viewer 1 s. That makes three keys, and the runbook permits two at a time.
- An RTP sender that restarts with the same SSRC and sequence numbers gets false gap bounds, in 0.4.0 too. Twelve later runs, with the same clip or another and pauses of 0.1 to 3 s, had true bounds.
- A video-only slide show over RTMP has a false gap that 0.4.0 lacks. It was later repeated: with 2 or 5 s between pictures, both versions give gaps with a minimum of 0, as the manual says of any silence of over 1 s. In 20 s, 0.4.0 gave 1 to 3 and this version 2 to 4.
- An RTMP takeover reported 898 ms for 1,960 ms of missing media, within its bounds.
- A pause of the pool for 625 s on a file gave 128 skips of 8 ms for one segment.
- A standby that was 5 s late took over and published nothing for 10 s, on saturated cores.
- SIGKILL between a recorder's write and its event left a recorded segment without a `played` event.
- By reading: if only the position record meets a full disk, a restarted recorder truncates a segment that it has reported as played.
- Truncating the primary's file gave the statuses 4 and 3, although the viewer got every byte.
- `renewToken` after an expiry replayed 1.6 s of pictures.
- An origin that renews to a token that is revoked for one stream answers 503 on that stream's `/access`.
- Seeders briefly fail `/health` when a stopped stream resumes.
- Reusing a publisher's address for another stream logs a false "wrong key".
- With a revocation file of 21 MB, each revocation costs 12 times as much CPU time as in 0.4.0 (measured, from the check of the whole file).
- A simulated split [played a segment 78 ms late](bugs/probes-paused-a-restoration.md), much as three viewers [did on test day](where-the-time-goes.md).

## The changes for bounded work

Two testers tried these changes on real processes for half an hour each. They found two regressions, which are fixed: [a backoff that outlasted its shortage](bugs/backoff-outlasts-a-cpu-shortage.md) at a low live delay, and
[a page that paused itself](bugs/open-gop-loses-pictures-before-a-gap.md). They also found [an older bug](bugs/repeated-outages-throttle-chromium.md), which is open. Nobody tried preroll and switches in a pool that is short of CPU time.

These leads are not traced:

- With a trial change of the viewers alone, one seed of `LostHeartbeatsDoNotLowerTheQuorum` published a segment with 3 holders instead of 4 ([message-budget.md](message-budget.md)). The servers have that fault without the change: the test's scenario breaks `replication` on 21 of the seeds 11 to 210, and on 19 with 0.4.0. The test passes only because of its ten seeds.
- When many seeders' uplinks fall to 2 Mbit/s, a viewer can take that rate for its own link's, and give up whole segments (simulated).
- One run of `load --browser chromium` skipped 28% while builds filled its cores. It was not repeated on idle ones.
- When a second site died 9 s after the first had returned, one of eight Chromium tabs skipped a segment. The earlier build was worse.
- By reading: `SiteMonitor::check_sites` may never remove a silent site whose round trip is over 35 ms longer than an active site's.
- By reading: two quick changes of the audio track may repeat a picture.
- Chromium raised element errors, and recovered, when it joined a stream with open GOPs in its first seconds. The earlier build does too.

### The other promises afterwards

These are simulated, on fresh seeds, with the code of a43060f9.

| check | 0.4.0 | now |
| --- | --- | --- |
| Changing links, 200 seeds from 8810001 | 90 of 775,597 skipped | 2 of 775,599 |
| Measured traces, the first window of each, seed 8811 | 559 of 31,376 | 559 |
| `low_delay_worst_link`, a quarter of its size, seeds 8821 to 8824 | 0 of 45,541 | 0 |
| The `brief` search, 100 seeds from 8830001 | 213 skips; seed 8830058 breaks `recovery` 13 times | 214; the same seed 4 times |
| `large_pool_86_percent`, seeds 8801 to 8803 | not run | 1, 7 and 2 of about 397,000 each; no violation |

Of 268 reproduction scripts on real processes, 244 pass, 20 show a fault and 4 did not run to their end. Those that saturate their cores were omitted. Fourteen of the 24 were repeated beside 38a0f955, and
twelve fail there too. One passed on both. The other ten are known issues, and one script that needs an older Firefox.

- The script for HTTP/3 violations is newly failing. Its client reports a close only after three probe timeouts, which include the seeder's ACK delay of 250 ms, and the script waits 0.5 s. With 1.5 s, every close has the right code.
- A returning publisher cost 8 and 10 skips, against 3 in one run of the earlier build. That known issue may have become worse.

## A second pass over the whole system

Three testers ran 853588a2 on real processes for about half an hour each, and three more tried the fixes of the same day.

| what was tested | finds | regressions among them |
| --- | --- | --- |
| The core: 88 random fault cases with 17,604 played segments, and about 90 directed ones | 4 | 2 |
| The page and the connectors | 7 | 2 |
| The operator's tools, with three rolling upgrades or downgrades without a skip | 7 | 1, which needs both releases |
| The fixes of publishers and takeovers | 7 | 6 |
| The fixes of admission and of the viewer's requests | 4 | 4 |
| The fixes of the page | 4 | 3 |

The scripts of the first 18 pass. Thirteen regressions in the fixes is as many as in the first pass, and their own fixes have had no tester.

These leads are not traced:

- A viewer that joined during a split exited with "ended before any of it was played".
- Under CPU overload, a waiting file of 3 s or less exited with 1, unpublished.
- A file's publisher exits with 0 although the stream lacks the file's start.
- By reading: `returnToLive()` after a long pause fires all passed cues at once, `autoplay` may cancel an early `pausePlayback()`, and the `fsync` of each segment may block appends on a slow ext4 disk.
- 200 seeders on two cores collapsed without any fault.
- A restart of a busy pool cost WebSocket viewers 1,170 and 1,358 of 9,600 segments, against 769 in one run of 853588a2. [Eight runs of each](handshake-priority.md#one-session-at-a-time) later showed no difference.
- Simulated: 300 kbit/s in 250 ms segments at a 1 s delay, with two killed seeders, skipped 26 to 32 against 0 to 8 before the request budget.

### The searches afterwards

These are simulated, on fresh seeds, with the code of 86f5a186. 0.4.0 did not run on the same seeds.

| check | result | target |
| --- | --- | --- |
| Changing links, 600 seeds from 9910001 | 15 of 2,313,138 skipped, in 10 scenarios; no violation. 0.4.0 skipped 186 on other seeds. | 2 |
| `brief`, 400 seeds from 9920001 | No violation. Nine seeds timed out at idle priority, and passed when repeated. The others skipped 1,020 of 666,990. | None |
| `hostile`, 400 seeds from 9920001 | 26 scenarios: `recovery` 24 and `deadline` 3. 0.3.0 had 21 on other seeds. | About 10 |

The three `deadline` seeds are 9920151, 9920354 and 9920393. Viewers report 1 s more than is missing, after losses of 23 to 39 s, and 0.4.0 has as many violations on them. The cause was [an end marker without a commit](bugs/uncommitted-end-marker-counted-as-media.md).
All ten scenarios with changing links have [seeder queues of 5 ms or less](hostile-classes.md#the-skips-of-the-search-with-changing-links). On the same 600 seeds, 853588a2 skips 11, in 7 scenarios. The `brief` search did not run with browsers or named streams.

## The last pass before 0.4.1

Eight testers ran real processes for 15 to 50 minutes each. The first three had 10a39a90, and each later one the fixes of the finds before.

| what was tested | finds | regressions among them | outcome |
| --- | --- | --- | --- |
| The core: 31 load runs with 1,333 faults and 33,552 viewer-segments, and 216 directed cases | 7 | 2, and 1 in part | Fixed, except the waiting broadcast that reaches restarted seeders first |
| Clients and connectors | 6 | 0 | 3 fixed; 3 of WebSocket are open |
| The operator's tools | 3 | 2 | Those 2 are fixed |
| The core's fixes | 6 | 1 | Fixed |
| The page's fixes | 5 | 3 | 3 fixed; the damaged splice, a regression, and one of WebSocket are open |
| The core's second fixes | 3 | 0 | 1 fixed in part |
| The page's second fixes | 1 | 1 | That fix was undone |
| The core's third fixes, and 15 load runs with 568 faults and 9,555 viewer-segments on 6375f4cf | 3 | 0 against 10a39a90 | [Open](bugs/skip-sums-between-broadcasts.md) |

No tester got a wrong byte from the viewer. Each round of fixes between two broadcasts left further wrong skip sums there, so that accounting probably has more.

The [damaged splice](bugs/splice-shows-damaged-pictures.md) stays although it is a regression. Both it and the old freeze last until the next keyframe. The freeze hit a feed whose pictures were all decodable, and the damage hits one that is cut within a GOP.

A rolling upgrade from 0.4.0 and its rollback skipped nothing, with viewers and Chromium pages of both releases: 0 of 3,997 segments of `watch` and the pages, and 0 of 20,141 of `load`. That was 10a39a90, at about half of the caps.

### Scripts, audit and searches

| check | commit | result |
| --- | --- | --- |
| The 268 scripts that need no idle cores | b582add2 | 255 pass, 8 show a known issue, and 5 did not run to their end. One of those passes with Firefox 140, and one with 127 IDs in a revocation instead of 128. Three are [outdated](promise-check.md#tests-for-the-three-outdated-scripts). |
| The 7 scripts that saturate their cores, on an idle machine | 6375f4cf | Six pass. `large_pool_does_not_recover_from_a_restart` passed twice, in 10 and 17 s, and the browsers' restart once, after a run whose load was too high. `overload_outlasts_its_trigger` passed once, and once had 1 late skip; with 10a39a90 on a busy machine it had 11. |
| The audit, seed 4101 | 7d45de43, and 03ec6cab for 19 browser scenarios | 93 of 95. A switch during a site's loss was 0.4 s too slow. Firefox stuttered for 10 s after a suspension, which four further runs of two builds did not repeat. |
| The audit, seed 4201 | 6375f4cf | 92 of 95. The wide bound of `declared_independent_encoders` repeats, also with 10a39a90; 0.4.0 has 18 such violations instead of 3. The other two were not repeated. |
| Changing links, 600 seeds from 9950001, simulated | 6375f4cf | 15 of 2,298,065 skipped, in 5 scenarios; no violation. The target is 2. |
| `brief` with a named stream, 400 seeds from 9930001, simulated | 6375f4cf | Seed 9930119 breaks `recovery` 16 times, and 8 times with 0.4.0. It is not traced. The search has not run with browsers. |
| `hostile`, 400 seeds from 9940001, simulated | 6375f4cf | `recovery` in 24 scenarios, and `deadline` in 2. The target is about 10. |
| `match_200k_faults`, seed 41021, simulated | 299bed5d | 0 of 20,652,045 skipped; no violation |

On the same seeds, 0.4.0 skips 219 with changing links, in 24 scenarios. It fails one `brief` scenario and 23 `hostile` ones, against 25 now, so **the round did not improve either of those two searches**.

The two `deadline` seeds, 9940044 and 9940300, report 1 s too much. The fix for the end marker lowered their violations from 13 and 57 to 2 and 34, so there is a second cause. It has no trace and no test.
`short_live_delay_skips_on_the_worst_link` passed on 10a39a90 and skipped 2 of 144 on b582add2. `returning_publisher_breaks_recovery` and `rising_bitrate_overfills_a_full_pool` did the reverse. All three are known issues that show only in some runs.

These leads are not traced:

- The primary and the standby of a waiting broadcast usually take over together. That cost 10 s once, and nothing in 55 further runs.
- A viewer reported skips under a number that it then played, once, in a split on an overloaded machine.
- A pipe's publisher that restarts in the first 10 s of a second match omitted several seconds, five times, before b88ade2a.
- A viewer that misses a file's displacement, the whole other broadcast and the file's return reports 2 to 4 s too little.
- Splices into open GOPs 1.4 to 1.8 s before the keyframe cost Chromium up to 11 more pictures than with 10a39a90.
