# Tests that had been weakened

A review of the history found tests that were changed until they passed, and exemptions in the checkers. A model that wrote
none of those changes judged each one. **Restored** means that the stricter form is back. **As strict** means that the
present form misses nothing that the earlier one found. **Laxer** means that it stays weaker, for the reason given.

## The audit

| what had changed | verdict |
| --- | --- |
| Duplicated datagrams had moved from plain UDP to RTP, and a loss lasted until it took media. | Restored. The original workload never duplicated a datagram of null packets, and is now `duplicated_media`. `duplicated_datagrams` duplicates those too. |
| The 2.5 s outage ran at 100 Mbit/s. | Restored to 50. |
| A browser had 10 s to reconnect. | Restored to 2 s. It fails, so it is an expected failure up to the former 10 s. |
| `null_packet_feed` permitted three lost segments. | Restored to none. |
| `file_without_quorum` omitted four checks. | Restored. Only the comparison of ingest times with the feed is left out, because a file has no feed. |
| The quorum was three during any split or a fault of either publisher. | Restored to that of the seeders on the publisher's side. It stays three within 1 s of that publisher's own isolation or pause. |
| A browser's play time is its own event's. | As strict: the audit's page takes that time at the decoder's input. |
| A browser's requests are not checked against the caps. | Laxer: QUIC hides them from the capture. What the seeders send is checked. |
| `late_publisher_return` always failed, so a new failure did not change the exit status. | An expected failure now relaxes a copy of the record, and whatever that copy still violates fails the audit. |
| A timing violation near a wait for the CPU is `INCONCLUSIVE`. | As strict: its exit status is not 0. |
| CI did not run the audit. | It runs six scenarios, without the checks of timing. Those depend on the host and on random loss, and the simulator checks them deterministically. |

## The checker of `sim`, `lab` and `load`

| what had changed | verdict |
| --- | --- |
| `load` accepted later media under a lower number. | Restored, so all three have one rule. The other way to get one rule, an exemption for splits in `sim`, would have hidden an open bug. |
| A missing part under 200 ms needed no timely report. | Restored to the promise's 100 ms. |
| `max_skip_ratio` omits segments that no publisher received. | As strict: before, no unpublished segment counted at all. The 40 skips of `PacedViewersFetchTheBacklogOfAPausedPublisher` are exactly those. |
| A segment without a keyframe shares its predecessor's exemption. | Restored where the predecessor was played. After its skip, to play the segment would violate `integrity`. |
| No restoration is required on a side with under three seeders. | As strict: no protocol can have three holders there. |
| No report is required for media before a viewer's first segment. | As strict: the promise starts at that segment. |
| Seeders that lag leave the quorum (new in 0.3.0). | Laxer, because the product changed: a slow seeder may not stop the stream. Three holders are always required. The audit keeps the former rule. |

## Other tests

| what had changed | verdict |
| --- | --- |
| The random restoration test has a margin. | Laxer. `RestorationThatNeedsMostOfTheLinkIsLate` checks a case without it, as an expected failure. |
| `PauseJustAfterARestartDoesNotShortenTheReport` was removed. | Restored, for four phases. The gap is 3 or 5 s, and the checker compares the reports with it. |
| `ServerCpuTest`, `CpuEstimatorTest` and `LinkRecoveryDetectorTest` expect other values. | As strict: each follows a deliberate change of a tuning rule, and is as exact as before. None of the values is a promise. |
| A bound on Hellos was loosened before its first commit. | No earlier form is recorded, so there is nothing to compare. |
| The browsers' worst-link test runs alone. | As strict: its assertions and workload are unchanged. |
| The IPv6 test advertises its wildcard seeder. | As strict together with `test_addresses.py`, whose wildcard seeders do not. |
| Tests skip without user namespaces. | As strict where those are permitted, as in CI. |
| `check_alerts.py` accepted an alert that had ended. | Restored, except for `ViewersCutOff`, which by definition ends after a minute. Laxer: `ViewersSkipping` stays optional for two faults, and CI does not run the file, because it needs idle cores. |
| `check_alerts.py` let `lossy_to_viewers` raise `SeederUnreachable`, let that alert replace `SeederLinkLossy`, and added ten viewers before the clearing check. | Restored for all streams of ef2f06a. Only the later stream `abandoned` may replace its alert, and both must clear. Of two runs, one met all restored assertions, and one failed: see bugs/skips-in-full-pool.md. |
| `shared_policer` had no limit for the group that exceeds it. | Restored, as an expected failure. The other groups' limits are enforced. |
| No test loaded seven scenario files. | Every file is loaded, and `shared_policer`, `startup` and `wifi_outages` run. Laxer for the others: `large_pool` takes a minute at a tenth of its audience, `small_seeders` has as many seeders, and `cpu_overload` scaled down leaves no CPU for replication. `cpu_triggers` has no limit; `cpu_overload_test.cpp` has limits for its triggers. |
| Tests that pass only on their pinned seeds. | Laxer. Seven of them ran on seeds 7001 to 7012 at dd673c0: `BacklogDoesNotOverflowANarrowLink` broke `recovery` on two, `AmpleRateFetchesSegmentsWithFewRepairRounds` and `LargeSegmentsSurviveFailuresOfAQuarterOfThePool` on one each, and the others on none. Each has [a trace and an expected failure](bugs/recovery-fails-on-other-seeds.md). |
| `near_saturation` exceeds its limit with seed 9201. | It still does, with 101 skips and no violation. That seed draws caps at which utilization reaches 122%, so the limit fits only seeds without an overload. |
| The fuzzing of the protocol is shallow. | Laxer, and unchanged. docs/testing.md states its limits. |

The audit's core passed three runs in which all of its processes were also stopped six times, for 0.5 to 5 s. The whole audit
found one new bug: an SRT input published stale and joined media after a long pause of the publisher. 95c22a4 fixed it.

The expected failures in `known_issue_test.cpp` try up to eight seeds, so none rests on one seed.

## Tests that the later fixes changed

Another model that wrote none of them reviewed the changes from ef2f06a to 199e80d. All that are not listed were as strict.

| what had changed | verdict |
| --- | --- |
| The partition of `PublisherReturnsShortlyBeforeADeadline` was shortened from 4.1 to 3.8 s. | Restored; both are expected failures. |
| A unit test replaced `test_audience_metrics_count_segments_despite_lost_requests`. | Restored as an ordinary test. |
| `CpuShortageTest` ran one seed, where its expected failure had eight. | Restored to eight. |
| Two expected failures accepted any exception. | They name one. |
| The `recovery` checker and the audit add the clock's uncertainty to the time that a delivery needs, and exempt the first segment of an impossible backlog. | Laxer, by proof. With both relaxations reverted, no simulator test fails. |
| `VaryingDelayOfTheDownlinkIsAQueue` became an expected failure. | Laxer, for a deliberate change that the known issues list. |
| Two cases of the refusal alert, `StalledReaderResumesAtAKeyframe`, `ResumesEachOfSeveralPlayersAtItsOwnBreak` and `PesLengthShowsTheJoinedHalvesOfTwoPackets` expect other results. | Laxer, each after a deliberate change of the product, which other tests check exactly. |
| The tests of a damaged revocation file and of a restart of all servers need saved state. | Laxer: so do the fixes. The cases without it are expected failures. |

## A third review

A third model that wrote none of them reviewed the changes from 199e80d to efd33f8. No scenario file or checker of `sim` had changed.
All that are not listed were as strict or stricter.

| what had changed | verdict |
| --- | --- |
| `check_alerts.py` no longer requires `SeederUnreachable` for `abandoned`, and accepts either alert at the end. | Laxer in that, because viewers now retry the seeder, so the alert fired in only one of two runs. `unheard` still requires it. Stricter in that both must clear. Both runs, at 27be5d7, failed because `lossy_to_viewers` also raised that alert. |
| `BusyPoolTest` lost its bound of 1%, and four of its cases became expected failures. | Stricter: they permit 12 violations where they permitted 24 or 34, and the other cases none. |
| `LongStallOnASharedCore` ran one seed, where its expected failure had eight. | Restored to eight. |
| `CpuShortageTest` has a seed parameter. | Stricter: the same assertions on eight seeds. |
| The audit's `corruption_verdict` applies only if two addresses got corrupt packets. | Stricter: there was no such check, that is the documented rule, and a mutation trips it. It is not among the checks that CI runs. |
| `test_hls_fallback_continues_with_an_encoder_without_audio` was replaced by tests without a live change of the encoder. | Restored. It had required the stall that the fix removed, and now requires 50 frames without audio instead. |
| `ForgetsTheLossOfALinkThatAllViewersHaveLeft` omitted probes that stop being lost. | Restored, beside the new case. |
| The `network` fuzzer's segments have five packets instead of six. | Stricter: it has a takeover, and must play both epochs. |

Every new test has an assertion that can fail. But an expected failure that is not strict also passes once it shows nothing:

| test | finding |
| --- | --- |
| `QuorumWithACongestedSeeder`, `RestartOnASharedCore` | None of their seeds showed the bug any more, and later ones do. They now run those. |
| `StallOnASharedCore` | No violation on seeds 1 to 18, so it is an ordinary test. |
| `Restart` in `KnownIssueBusyPoolTest` | It failed on all of four seeds, so it is strict. |
| `RestartOfAHalfIsolatedPool` | It stopped at its first seed, which hid violations of `replication` on the next three. They have their own expected failure, and each case permits the other's. |
| Two expected failures of Chromium | They accepted any exception, also of their setup. They name one. |

The `recovery` checker exempted a segment that began within 1 s of the only publisher's restart. The publisher now keeps that segment, so
the exemption is removed. Of hostile seeds 8200001 to 8200400, 96 restart a publisher, and the same two break `recovery` with and without it.

## Changes from 27be5d7 to 4431ee0

A further model judged these by reading. All that are not listed were as strict or stricter.

| what had changed | verdict |
| --- | --- |
| `CongestedSeederTest` runs seeds 6, 9 and 10, and `RestartOnASharedCore` starts at seed 9. | Restored: seeds 1 to 10, and seeds 1 to 8 as an ordinary case. All pass. |
| `RestartOfAHalfIsolatedPool` permits any number of `replication` violations. | Bounded at 3, and `recovery` in the other case at 120. Seeds 1 to 10 have up to 2 and 90. |
| `EachWrongVerdictQuadruplesTheTimeUntilTheNext` uses lossy bursts, and `PoolSurveyTest` bounds the rate instead of fixing it. | Laxer, each after a deliberate change of the product. |
| `SkipsEndAfterASlowdownBehindAShaper` is new. | It also passed without its fix. It now checks the report, and counts skips from 8 s after the recovery instead of 12. |
| The unit tests of the rate in `status`, of the recorder's gap and of "Poor connection" are new. | Those of the gap and of "Poor connection" fail without their fixes. That of the rate has not been run without it. |

## Changes from 4730e58 to b2d87dc

A further model that wrote none of them undid each fix's logic, and ran its tests.

| what had changed | verdict |
| --- | --- |
| `test_restarted_viewer_reports_the_gap_after_a_restart_of_all_servers` has a live input instead of a file. | As strict: its assertion is unchanged, and it fails if `measure_gap` ignores another timeline. With a file it had required a false skip. `test_recording_of_a_file_continues_after_a_restart_of_all_roles` now covers the file, which no test on real processes did. |
| `SavesOnlyTheReportsThatFollowTheLastSegment` expects a later skip to clear the end of the stream. | As strict: the former value was the bug, and it still compares both fields, now before that skip too. |
| The new tests of b2d87dc, accd647, c02e36e, 9277535 and 2663fb2. | Each regression test fails without its fix. |
| `SkipsEndAfterASlowdownBehindAShaper` | It still passed without 79793b4. It has a second link now, with 3 late skips without the fix. `FewSkipsOutlastASlowdownOfALossyLinkBehindAShaper` has 28 without it and 2 with it, and permits 12. Both links were chosen from 48 for that difference. |

## The change of f0daf98

| what had changed | verdict |
| --- | --- |
| A case of monitoring/alerts_test.yml expects `BraidcastSeederLinkLossy` instead of `BraidcastSeederUnreachable`. | Weaker, as a review found: no case required the latter after a loss. Two new ones do, after viewers have returned. That in which the Hellos stop fails with the rules of f0daf98. That in which all leave 7 minutes later fails without the rule's condition on `braidcast_seeder_probe_loss`. |

## Changes from f9ebc24 to c7264bf

Two further models judged these by reading.

| what had changed | verdict |
| --- | --- |
| The wire observer and `full_pool_test.cpp` in f9ebc24, and `KeyframeWaitTest` in 43b9076. | As strict. |
| 6703f89 makes two cases of `ViewerDropsWhatAnImmediateRestart...` expected failures, and cc2d174 those of a bitrate rise, a dip and the failover reserve. | Weaker, because those fixes were undone after regressions. None is weaker than before its fix, and all are known issues. |
| The timeout of ctest is 1,800 s instead of 600 (2d67a6f). | Looser. It only ends a hung test; the simulations' limits are in simulated time. |
| `count_skipping_viewers` exempts late viewers that were refused. | It could not detect needless shedding. The tests of 6efbb3b exempt no viewer. |

## Changes from 1864438 to 137ceb5

Three further models judged these. All that are not listed were as strict or stricter.

| what had changed | verdict |
| --- | --- |
| 2447595 removes `test_hls_fallback_keeps_its_program_when_the_video_of_another_begins`. | That test was wrong: it required the page to stay on the second program. Its three replacements also check the requests, and fail without the fix. |

## The revert of b2c21e1

Nobody has checked this independently. Three tests of timelines with different positions are expected failures.
`WaitsForTheCommitOfASegmentThatIsPublishedAgain` keeps its assertions, and has equal positions on both sides.

## The continuity redesign

A model that wrote none of it read the changes to tests, checkers, searches and alert rules from 7d13b86 to 7ec7b3a. It compared the deleted
tests of the revocation file, the file follower and the RTMP receiver with their replacements only by name. No existing scenario file changed, and no test is disabled.
The requirements are those of [continuity.md](continuity.md), and the IDs those of [wrong-answers.md](wrong-answers.md).

The largest weakening changed no assertion. The product gained a new way to be inexact, a gap with an estimate of 0, and the helpers that meant
"exact" did not look at it. Printing the gaps inside those helpers found it; the diff could not.

### Worse than 0.3.0 on a feed that does not loop

Two end-to-end tests gave their restarted encoder distant timestamps, because requirement 3 forbids the same bytes again. That also removed the
only check of a restart with close timestamps. The first two rows are new expected failures, whose assertions pass against 0.3.0's libraries.

| case | 0.3.0 | now | test |
| --- | --- | --- | --- |
| An encoder restarts with other bytes at a port that had joined it 2 s late. | All of it is published. | 2.28 s more are omitted, and reported. That breaks requirement 2. | `KnownIssueRestartLosesTheTimestampsBeforeThePublisherJoined` |
| A new timeline has other bytes at timestamps that the viewer played 10 s before. | It plays after a true skip. | It is omitted, with no `skipped` by the deadline. That breaks requirement 2. | `KnownIssueAnotherEncoderWithPlayedTimestampsIsOmittedWithoutATimelyReport` |
| A restarted encoder's timestamps are 1 s ahead after 9.1 s. | The sum is 9.1 s. | It is 1 s, within true bounds. That departs from requirement 4, and makes the equal history of a late copy right instead. | `BoundsCoverALateCopyAndARestartedEncoderWithCloseTimestamps` |
| A standby or a second sender continues before it can have a lock, even after a mere change of the source port. | The bytes are exact, with no event. | The bytes are exact, behind a gap from 0 to as much as 12.7 s. Requirements 2 and 3 permit that. | Six older tests of `SuccessionTest`, and seven in input_evidence_test.cpp |
| An intact source stalls for over 1 s. | No event. | A gap from 0, by design. | `StallOfTheSourceAndLongStillPictureCostNothing` |

### Verdicts

| what had changed | verdict |
| --- | --- |
| `expect_exact_delivery` ignored breaks with an estimate of 0. | Restored. A test must name each kind of break that it permits. |
| `expect_whole_source` ignored gap events. | Restored. The eight tests without a lock use `expect_all_frames`, which requires a minimum of 0. |
| The expected failures of A45's audio, A49 and A56 had become passing "proofs". | Restored, with their known issues. None showed histories that stay equal until the answer is due. |
| The tests of A38 to A40 accepted any status but 0, including "complete but late". | Restored to one exact outcome each. |
| A25 without any state had lost its test, and the random publishers no longer drew a live feed after a file. | Restored, the first as a proof and the second for two publishers. A file after a live feed stays out, by requirement 5. |
| Five tests that played every iteration of a loop across a split became `SplitLoopTest`. | Laxer: up to 13 s are omitted, because the other side may be an iteration late. The 100 ms check of the skipped sum had gone too, and is restored. |
| A standby's undeclared 2 s delay on a loop had to be exact. | Laxer: it costs a reported omission. Choosing the closest iteration was the guess behind A4. |
| `LaterCopyOfAWholeLoopedFeedKeepsItsIteration` declares its delay, as `DeclaredDelayOfWholeIterationsKeepsTheIteration`. | Laxer: undeclared, this input now repeats an iteration without an event. It equals a copy 200 ms late whose path comes up one iteration late. |
| Seven tests required a clip that is sent again within 12 s to play whole. | Laxer, by requirement 3. Their replacements check the exact media and the bounds. |
| check_alerts.py took `SeederAvoided` for `SeederLinkLossy`, and let it fire for good. | Restored. The script has not been run since, and had failed on this machine before, also with 0.3.0. |
| The new continuity check excused any undeclared delay on a loop across a pool restart. The audit's `late_copy` permitted three lost segments. | The exemption is removed, and the audit permits one. |
| The new check's limits on the width of a gap were widened after the product exceeded them. | Accepted, with the histories in [continuity-checks.md](continuity-checks.md). They are loose: about 30 s for one unproven takeover by a late copy of a loop. The older scenarios keep every former check. |
| The simulator's `packet_us` fell from 0.3 to 0.288 after the CPU tests had failed with smaller packets. | Restored. The loop that justified it cost 0.11 us a packet and never segmented a burst, so it covered under 40% of the constant. |
| Six fault tests of full pools then became expected failures: three cases of `BusyPoolTest` on a shared core, `CpuShortageTest`, the crowd of `CpuOverloadTest`, and the restart of one seeder in `FullPoolTest`. | Four are restored, with the assertions, seeds and workloads of 0.3.0. `CpuShortageTest` and the crowd stay laxer, as listed below; see [packet-size.md](packet-size.md). |
| Seven tests of `ContinuitySeedTest` and one of a deep fade are new expected failures. | Accepted: they have new inputs, and replace no passing test. One has since been fixed. The six that remain in `ContinuitySeedTest` do not bound the defect. |
| The message fuzzer accepts an encoding that is a subsequence of its input. | Restored: that accepted overlong integers and trailing bytes. Only whole unknown extensions may differ. |
| The simulator charges successive equal messages as one send, which A57's test needs. | Accepted: `SendBatch` does that, and has a test on real sockets. |
| `RestorationBound` counts over 200 steps as overdue, not 200. | As strict: it rounds each end up, and a test compares its count with the checker's. |
| `MixedCapsTest` replaces `KnownIssueViewerWaitsAlthoughALargeSeederHasCapacity` and its regular counterpart. | Stricter: seeds 1 to 19 must pass, where 0.3.0 required seeds 2 and 3. |
| Offsets, sizes and rates follow the new packet format, and fixtures sign the new commit fields. The tests of deleted classes are ported. | As strict. The tests of the revocation text writer's repairs went with that writer. |

### Changes from 7ec7b3a to a0cc88c

A model that wrote none of them judged these by reading, and ran nothing. No scenario file, search or checker changed. The counts of failing seeds are those of
[packet-size.md](packet-size.md) and [full-pool-admission.md](full-pool-admission.md).

Besides the continuity tests that are laxer above, three fault tests remain weaker than in 0.3.0 (8cdb8fd). Each keeps its seeds and workload, is a
[known issue](../docs/known-issues.md), and does not fail when its bug is fixed.

| test | 0.3.0 required | it now permits |
| --- | --- | --- |
| `CpuShortageTest.KnownIssueShedViewersPlayEachSegmentThatBeginsOverASecondAfterItsEnd` | No skip of those segments. | 8 skips of the first one on each of eight seeds, although only seed 8 has one. |
| `CpuOverloadTest.KnownIssueCrowdThatIdleSeedersOfOneCoreAdmitIsShedAgain` | Over 850 viewers play, and no early viewer skips. | 2 skips of early viewers. 2255d05 restored the first assertion and relaxed the second, which had held until then. |
| `MassFailoverTest.KnownIssueWindowsSpreadTheBacklogOfABusyPool` | No violation on four seeds, and under 20 skips. | Since 45b34ec, one seed may break `recovery`, bounded only by the unchanged skip limit. The test does not require that violation, so it also accepts a report that fails on `exceeded_limits`. |

| what had changed | verdict |
| --- | --- |
| Three cases of `BusyPoolTest` on a shared core and `RestartOfOneSeederShedsNoViewer` are regular tests again. | Restored. The CPU fix was chosen on the seeds that `BusyPoolTest` runs; of seeds 1 to 16, its restart still fails on two and its long stall on one. |
| `LongStall` in `KnownIssueBusyPoolTest` is unchanged. | As strict, but it stops at its first failing seed, which is seed 1. That hides the 4 of 16 seeds that exceed its 12 violations. |
| `OmissionOnFillerIsReportedByItsDeadline` replaces an expected failure of `ContinuitySeedTest`. | Stricter: the same scenario must keep `deadline`, with at most 12 skips. Like the other new regular test of `SuccessorReportTest`, it checks no other promise. |
| Two tests of `SuccessorReportTest`, and those of a short loop on plain UDP, a failed bootstrap peer and `status` without a stream, are new expected failures. | Accepted: they replace no passing test, and each fails once its bug is fixed. None bounds its defect, and that of `status` accepts any exception, also of its setup. |
| `test_accepts_simultaneous_connections` is a new expected failure. | Accepted: it is not strict, but accepts only `ConnectionError`. |
| The packet ring's IPv6 check subtracts the octets that the server received. | A lower threshold, because the former one wrongly counted traffic between seeders. It now has the form of the IPv4 check. Its author reports that it still fails without the ring. |
| browser/.clang-tidy disables `bugprone-exception-escape` and `bugprone-dynamic-static-initializers`. | Laxer than 0.3.0 for the three sources in browser/, whose build has neither unwinding nor threads. The shared sources keep both checks. |
| Two errors of the testbed no longer escape the text that they quote. | As strict: the test of trace errors keeps its cases, and gains one of invalid UTF-8. |

## Changes from 22082649 to 2832dd04

A model that wrote none of them read every change to an existing file in tests/sim, tests/audit, tests/e2e, tests/fuzz and src/testbed/check, and the later
edits of the tests that are new in this range. Of the unit tests it read only those of continuity. Counts are simulated. No existing scenario file changed.
All that are not listed are as strict or stricter.

### Laxer without a proof

| what had changed | finding |
| --- | --- |
| `TwoStalls` of `BusyPoolTest` permitted no violation on seed 1. It is now an expected failure that permits 12 and is not strict (b21a5611). | The test was right, and the system is not fixed. The bug is older: it shows on 2 of 8 seeds before and 3 of 8 after ([class-b-bugs.md](class-b-bugs.md)). The test stops at its first failing seed, so it bounds no later one. |
| `KnownIssueCrowdThatIdleSeedersOfOneCoreAdmitIsShedAgain` requires over 835 playing viewers, not 850 (b21a5611). | The same: 3 of 8 seeds missed 850 before and after. Both assertions of 0.3.0 are now relaxed, and it still runs one seed. Both tests are known issues. |
| `ShortDelayTest.AutomaticDelayFollowsEachLinkThroughSeederKills` permits a median delay of 750 ms at a round trip of 30 ms, not 650 (97fb4f19). | The test failed at 650 ms, and the limit was raised. Its author calls 650 a guess: the target is 700 ms to the screen, which the page reaches 150 ms before the deadline. The same commit took the standby out of the shared scenario; `KnownIssueLastSegmentIsLateBesideAStandby` keeps that case. |
| `PlayerWithAClockGetsAShortSegmentAsSoonAsItIsComplete` requires half of the segments within 370 ms, not all within 340 (42ad5a2f). | The first form never passed. The second still tells that player from a paced one. |
| `can_prove_continuity` requires no exact takeover after a restart of all seeders without saved publisher state (6dcd6522). | That includes a publisher which has outlived the restart and still has its lock. No test or journal gives two equal histories for it. |
| For an unknown lag, the checker widens the bounds by 25.5 s instead of 13.5, and for 28 s after irregular timestamps instead of 1 s. It now does so for another encoder with under 16 s of input too. | Partly proved. `expect_loop_gives_same_commits` proves 12 s in one direction, and a loop has both. No test needs both for a stall or for another encoder. |
| `OmissionOfAClipThatIsSentAgainWithinTheLagOfACopyIsReported` permits 23.8 s without a common flow, not 11.8. | The proof starts the successor at 11 s. The tested one starts at 10 s, and sees a second of silence that the proof's history lacks. |
| The feeds of `NodeNetwork` got timestamps, so that its takeovers stay exact. | No test has the former input, unique bytes without timestamps, with those assertions. |
| `FirstStreamReachesEverySeederLongAfterTheBootstrapPeerHasFailed` replaces an expected failure. | It adds 60 seeders and checks each, but publishes at least a minute after the kill. The former test published at once, and no test does now. |
| The audit compares a browser's frames in the worker's message, not its TS packets at the decoder's input (146a4040, 65e11c50). | The page no longer has TS packets, and every video slice must still match in order, apart from one held picture. But audio need only be a subsequence, so omitted frames pass, as do repeats from the previous segment. Timestamps, parameter sets and the page's own handling are not compared, and no new mutation tests the comparison. |
| `test_hls_fallback_seeks_backward_in_open_gops` is no longer an expected failure, and permits an error of the element for a seek within its buffer. | That error was the bug. Recovery within 2 s is now required, and docs/browser.md states the limit, but it has no expected failure. |

### Laxer with a proof or a valid reason

| what had changed | verdict |
| --- | --- |
| `OmissionOnFillerIsReportedByItsDeadline` has a UDP feed instead of SRT. | A restart on filler may be a late copy, unless the flow is the same. But no test has the former input. At 6534bf96 it keeps `deadline`, skips 36 of 72 segments against the limit of 12, and has 12 violations of `recovery`. |
| Of the 13 continuity tests that 6dcd6522 relaxed, those with a variant on a common UDP flow or RTP have their former limits there. `LoopedInputContinuesInTheSameIteration` is restored as it was. | On the former input, which has no evidence of its lag, the bounds stay 10 to 18 s wider, and `StandbyThatJoinsALoopAtAnyPointLosesNothing` omits that input. `UndeclaredDelayOfOneIterationGivesTheSameCommits` and `expect_loop_gives_same_commits` are valid for loops. They compare the product's commits, not its inputs, so they say nothing about bytes that it omits. |
| The `network` fuzzer's publishers share a multicast flow. | The same proof, because its bytes loop. The fuzzer no longer has a takeover with an unknown lag. |
| `recovery` exempts a segment that no publisher received. | No protocol can play it. Up to 12 of the fall from 61 to 38 failing seeds in [unknown-lag.md](unknown-lag.md) are due to this. |
| The audit dates a browser's join from the page's first event, not from its launch. | A launch of 3.2 s is not the product's. The loading of the page's scripts is, and is no longer counted either. |
| The audit's `recovery` starts at a viewer's first segment after a switch, or after 5 s. | It owes nothing of a stream before it watches it. `switches` bounds that start, and a mutation trips each check. |
| `test_slow_and_idle_clients_cost_bounded_memory_and_delay_nobody` opens its idle connections before the stream (c323e3ef). | The test was wrong: the stream could end before its first sample. Its limits are the same, but the 200 handshakes no longer coincide with playback. |
| `test_hls_fallback_decodes_the_whole_open_gop_after_a_gap` accepts a gray first picture (a0fc3a91). | That check was new in this range. The bug is a known issue with its own expected failure, which is not strict. |

### As strict or stricter

| what had changed | verdict |
| --- | --- |
| `recovery` permits 2 s of skips instead of two segments, and the checkers take the segment duration from the scenario. | The same at 1 s, which all earlier scenarios have. |
| The checker requires an exact takeover wherever the lag is known, and no longer excuses a repeat by whole iterations. The audit's `late_copy_of_loop` permits one segment instead of 15 s. | Stricter. |
| Two tests of a viewer's pause require fewer skips, and test_lab.py counts 6 `viewer_down` instead of 8. | As strict: segments are released earlier. The lower bounds only show that the fault had an effect. |
| The blocked page blocks for 7 s instead of 4, and other page tests observe pictures and the rate of audio instead of hls.js. | As strict: the page holds 3 s more. The two burst tests would also pass if no picture were recorded. |
| `test_blocked_and_full_disks_delay_no_media` gives all four seeders one kind of disk, in two cases (87b07f10). | As strict: the test was wrong, because no viewer had to report to the seeder that it examined. Now every record meets the fault, and the limits are the same. |
| test_takeover.py requires each segment within 200 ms of the first one's schedule, instead of intervals under 1.2 s. | As strict: that is the stall which it describes, and it now also finds a drift. An interval can be longer only after an early release. |
| test_handshake_limiter.py and datagram_writer_test.html moved to tests/browser. | As strict: the same cases and limits, in Node.js instead of Chromium. |
| test_package.py, test_token_issuers.py, test_monitoring.py and check_package_upgrade.py | They only gained cases. |
| The earlier changes of test_tokens.py and test_rtmp_receiver.py, which had been compared only by name | As strict for today's product. A restored backup replaces the torn line of the former text file, and test_rtmp_input.py has the silent encoder. |
| The earlier changes of `wire_observer`, `audited_seeder`, `viewer_media` and known_issue_restart_test.cpp | They follow wire version 4 and named streams, or moved to `ContinuityChecker` and `SuccessionTest`. None changed in this range. |
| `KnownIssueViewersLoseTheOnlyLiveSeederOfALargerPool` permits 6 late viewers instead of 20. | A stricter bound, but it no longer fails once the bug is fixed. |
| `SlowPublisher` passes arrival times, and an emulated uplink drains its queue at its current rate. | Accepted: a real socket does the first, and downlinks already did the second. The second is harsher when the rate falls and milder when it returns. |
| Expected failures of continuity, full pools, narrow links, shapers and the page became ordinary tests. | Stricter, with the same seeds and workloads, except as listed above. |

### What the new exemptions leave unchecked

| exemption | what is checked | what is not |
| --- | --- | --- |
| Preroll has no deadline. | Its bytes, and that it leads from a keyframe to a first segment that has none. The count of skips still starts 5 s after the join. | The viewer labels it, also without `releases_early`. Preroll that repeats or overlaps a first segment with a keyframe passes. The audit records no preroll of a browser. |
| A viewer is held to the automatic delay that it reports. | It is clamped to the scenario's maximum, which this review found missing. A test reports half of the true delay. | That the delay is short: only tests that limit `live_delay_ms` check that. |
| The audit splits a viewer's record at each switch. | The checks in `VISIT_CHECKS`, and `switches`. | `progress` and `pictures`, although its README says that every check applies. |

## Changes from 2832dd04 to bc77d482

A model that wrote none of the product read every change to an existing test, to bench/ and to src/testbed. No scenario file and nothing in
src/testbed/check changed. It wrote the changes to tests/audit itself, so the last table is its own account and not an independent verdict.

### Laxer

| what had changed | verdict |
| --- | --- |
| `test_loss_and_return_of_udp_cost_no_segment` permits two skips at a loss of UDP just after the join, where it permitted none. | The test failed in 3 of 7 runs of Firefox under load, and its limit was raised. The system is not fixed, and the former assertion has no expected failure. docs/browser.md states the cost. The return of UDP, and a new second loss, must cost nothing. |
| `LateStandbyIsExactSoonAfterItsStart` gives the standby 14.5 s of input instead of 4.5 s. The former case now expects a `gap` event from 0. | The former rule repeated media on seed 940376, so the reason is valid, and docs/standby.md states the new limit. The former case still requires every frame. No test gives two equal histories for this input. |
| `LossyLinkWithLittleToSpareCarriesTheStream`, new in this range, lost its link of 8 Mbit/s at 10% and 300 ms to `KnownIssueCopiesFillANarrowWorstLink`. | The rule that passed it gained nothing on the kernel's TCP and was removed. That expected failure has no lower bound, so it would also accept a viewer that plays nothing. The same holds for `KnownIssueSlowDistantLinkPlaysUnderNineTenthsOfItsCapacity`. |
| That test and `LongerRoundTripOfALossyLinkDoesNotPassForAQueue` apply their limits to the mean of three seeds instead of one. | Each changed after it had failed. One bad seed can now pass. The authors measured that 4 of 30 and 2 of 5 single seeds failed before the change of the product too. |
| The case `5mbps-lossy` of bench/websocket_links.py, new in this range, permits 15% of skips instead of 5%. | It never met 5%. Like that of `10%-8mbps`, the limit follows the result. |

### As strict or stricter

| what had changed | verdict |
| --- | --- |
| `KnownIssueGapFollowsTheHoleOfEarlyAudioBeforeACut` was deleted for a proof. | Restored after this review. The proof had another input, and holds only for a delay under 1.3 s. |
| `find_source_indexes` and `count_timely_publications` ignore a commit of 0 bytes. | As strict: it marks the end, and every segment with media still counts. |
| `LossBeforeAnEmptyEndMarkerIsAnErrorOfTheStandbyToo` pauses the pool at 12.3 s instead of 12.4 s. | As strict: the last segment is now published before 12.4 s, so the former timing has no loss to report. |
| The expected failures of a late standby's skip, an early copy's repeat, the last segment beside a standby, an interleaved PES packet, the only live seeder, a rise of the bitrate and the failover reserve are ordinary tests. | Stricter, on the same seeds and workloads. The test of the only live seeder has 16 seeds instead of 4. |
| `TwoStalls` of `BusyPoolTest` permits no violation on seed 1, and its expected failure 4 instead of 12. | Restored, and stricter. |
| The tests of open GOPs count positions from 1 s, or from the first picture. | As strict: the tolerances are the same. They no longer exempt a gray first picture or an error at a seek, which is stricter. |
| The test of an origin's final playlist uses an issued token, with and without a viewer limit. | Stricter. It no longer runs with the operator's token, which has no limit either. |
| `test_first_command_of_the_runbook_writes_a_link` and `PreviewNeedsAWholeSegmentAndDoesNotPlayIt` are deleted. | As strict: test_guide.py runs that command and uses its link, and the previewing function is gone. |
| test_tokens.py expects a new wording, quic_state_test.cpp calls `AckRanges`, and the continuity model omits a deleted field. | The same assertions. |
| `make test` runs more end-to-end tests at once, and exclusive ones in parallel on 16 cores or more. | The same assertions, with less CPU for each test. |
| On several hosts, `lab` puts a viewer's whole round trip in the inbound direction and dates packets by the kernel's time. Its viewers use another burst size, and its seeders advertise their machine's load. | The checks are as strict, because events have the machine's time. The workload is milder than that of 0.3.0's test day: a late process no longer lengthens the round trip or fills the link's queue. The last two are settings of `lab`, not the product's defaults. |

### The audit

| what had changed | account |
| --- | --- |
| `gap_bounds` permits 12 s more width in `independent_encoders`. | Laxer, to what docs/takeovers.md states for an undeclared delay. `declared_independent_encoders` has the former width, and fails it as an expected failure. |
| `stalls` no longer applies to pages, and `pictures` counts only the frames that were due. | `pictures` is laxer by about a second of frames in a run. `screen` replaces `stalls` with the element's position, in all scenarios, but not in the 15 s after a browser's launch or the first 5 s of a stream. |
| `duplicated_datagrams` and the three scenarios of takeovers over SRT have new expected failures. | Laxer for scenarios that had passed: the first may lose 1.1 s once, and the others may report a gap without a loss within 13 s of a feed's return. Both are known issues. |
| `switches` ignores the old stream's packets from a seeder that was paused at the switch. | No earlier scenario had such a pause. A new mutation tests the rule. |
| `watch --http` may use 26 MB more, and `recovery` counts 2 s instead of two segments. | No earlier scenario had that option or other segments. |
| The sources have AAC instead of MPEG audio Layer II, and a page's frames are compared exactly. | Stricter. Only the looping source still has Layer II. |
| The mutations `delay_skip_report` and `delay_output_after_takeover` count from the deadline and from the player's clock. | Both went undetected once segments were handed over early. Each now exceeds its limit by 0.1 s or less. |

## Changes for 0.4.1

The author of each fix listed the existing tests and checkers that it changed. A **verdict** is that of a model that did not write the change, and most reasons beside it are the author's. An **account** is only the author's.

### Laxer

| what changed | verdict |
| --- | --- |
| The checker (break_analysis.cpp, e1a09a73) permits bounds 25.5 s apart after a takeover by another encoder with an undeclared delay, whatever the length of its input. It did only for under 16 s of input. | **Laxer.** The measured maximum rose from 0.8 to 12.8 s. The narrow bound was false for a faster encoder ([the bug](bugs/bounds-after-another-encoder.md)). One of 600 search scenarios needs the change. `PunctualAndFasterBackupEncodersHaveEqualInputsAndNeedWideBounds` was added after the verdict, and builds the two histories that need it. |
| The second pair of `AmbiguitiesOfTheCheckerGiveTheSameCommits` has a lag of 44 s instead of 14 s (67303efb). | **Laxer.** It asserted the 12 s limit, [which is now 42 s](bugs/very-late-copy.md). The checker still excuses every delay over 12 s. `ClipThatIsSentAgainBeyondTheLagOfACopyIsPublished` had been moved to 43 s too, which [hid a regression](bugs/resent-clip-passed-for-a-very-late-copy.md), and is back at 13 s. |
| test_rtmp_senders.py, which is new in this release, requires 8 played keyframe intervals instead of 10, and got a timeout of 45 s (68952947). | **Laxer**, and the commit gives no reason. |
| media_timeline_test.js permits under 13 retries instead of under 10, in a test that is new in this release. | **Laxer.** The change of the behavior was deliberate. |
| `StreamSwitchTest.SwitchCanFollowARenewalAtOnce` became `SwitchUsesANewTokenOnlyOnceItIsAccepted`. | **Laxer:** it asserts the opposite, since using an unaccepted token was the fault. `test_c_library_lists_switches_and_renews` covers the former guarantee, a switch directly after a renewal. |
| `SegmenterTest.KeepsEveryByteAndItsLimitsOnDamagedInput` feeds the segmenter directly (68be4963). | **Laxer:** its damage bypasses the loss detector, which now finds it. The test is about a pipe, which has no detector in the product. The seed, input and assertions are the same. |
| `AccessCheckerTest.RefusesACredentialWithAnyChangedDigit` was weakened, and e1ffd9d9 restored it. | It changes every digit again, but **only of a credential with one scope proof** instead of two, since one intact proof suffices. |
| The fixture of the WebSocket listener's tests renews its connections (fcd57e89). | **Slightly laxer:** that hides the expiry of idle ones. |
| `test_stalled_player_costs_reported_skips_and_no_memory` fixes glibc's mmap threshold. | **Slightly laxer.** The limit, workload and timing are the same, but it no longer counts [what the default allocator retains](bugs/stalled-player-test-measured-the-allocator.md). |

### As strict or stricter, by an independent verdict

| what changed | verdict |
| --- | --- |
| The audit's known_failures.py no longer expects wide bounds from declared encoders. | Stricter. |
| `record_held_input` in takeover_test.cpp and video_pause_test.cpp takes `now`. key_replacement_test.cpp moved `accepts_epoch` into its fixture. The fixture of stream_boundary_test.cpp and node_network have additions. | As strict. |
| Both browser recorders repeat a failed POST, and their servers drop repeats by number. | As strict. The audit's browser scenarios were not run with it. |
| `LargestRevocationIsNoLargerThanOneWithoutScopes` signs its 128 IDs with the key for all streams. | As strict. The certificate is the same. A key without scopes now takes only 127. |
| `CreatesNoFileWithoutARevocation` became `CreatesALoadableFileAtItsStart`, and `WaitsAtItsStartForTheLockOfAPausedServer` became `PausedServerTest`. | As strict. Both asserted the fault. With three kinds of lock, the start must still have every committed revocation and no uncommitted page. |
| `test_revoke_fails_unless_two_servers_have_saved_the_revocation` blocks the state directory with a dangling symlink from before the start. | As strict. The directory now exists after the start. The assertions are the same. |
| Three tests of webtransport_test.cpp authenticate through `authenticate_session`. `OnlyAuthenticatedRepliesKeepASessionOpen` became `OnlyTheServersCheckKeepsASessionOpen`. | As strict. A reply no longer authenticates. The times and assertions are the same, and the refused session also gets a Status and must still end. |
| `WebSocketStreamTest.EchoesACloseFrame` became `ClosesWithThePeersValidCodeOrWithAProtocolError`. websocket_fuzzer.cpp also sends the pending control frame. | As strict. The former case is included. The frame is now sent on request. |
| `FanReportTellsAStreamFaultFromALossyLinkAndARevocation` has its denial 2 s before the last record instead of 100 s. | As strict. It expected `revoked` for a session that went on, which is the fault. The assertions are the same. |
| The keyboard test of test_page_controls.py has the volume slider in its tab order, and the stream's button before the menus. | As strict. Assertions were only added. |
| The test of a renumbered network expects one more log line, and `fetch_metrics` rejects a repeated TYPE line. test_page_streams.py and monitoring/alerts_test.yml have more assertions or series. | Stricter. |
| The RTMP test of simultaneous connections is no longer an expected failure. The tests of idle RTMP connections, damaged tags, a full server and a flood's order were adjusted. | As strict or stricter. |
| Helpers changed in test_cdn_access.py, test_input_recovery.py, media_timeline_test.js, session_recorder_test.cpp and tcp_account_test.cpp. test_guide.py has the runbook's new port. | As strict. |

### Without an independent verdict

| what changed | account |
| --- | --- |
| `FileAfterALiveFeedPlaysWholeBehindAnUnknownGap` is renamed and expects 21 s instead of 24 s. `FileIsNotSearchedForALiveFeed` is renamed, and its commit is of a later run. | The 24 s included the repeat that is now fixed. |
| The fixtures of cpu_estimator_test.cpp and link_change_test.cpp take one more parameter. | Its default is the former value. |
| `RestoresFromAHolderWhoseLossyLinkCarriesATenthOfItsCap` is unchanged, and failed by 5 ms during the round. | The product [was changed](bugs/probes-paused-a-restoration.md), but the gain is within the noise, so the test passes partly by its seed. 2 of 48 seeds fail. |

## The changes for bounded work

Two testers who had not written them read every changed test from 38a0f955 to 955d810e. None lost strictness.

| what changed | verdict |
| --- | --- |
| Six waits of browser tests read a time range in one script. | As strict. An empty range now waits instead of throwing. |
| The open-GOP test requires two more frames. B106's simulation has a tighter limit. Two expected failures of WebSocket pass with the same limits. | Stricter. |
| `FollowsTheKeyUpdatesOfThePeer` waits 2 s between key updates instead of 1 s. | Accepted. The wait is the test client's three probe timeouts, which the longer ACK delay lengthens. |
| QUIC tests and a fuzzer run all deferred handshakes at once. | As strict, but the flood test covers neither the handshake budget nor a full queue. |
| Two tests of `lab --hosts` were deleted with their code. | No loss. That code made test day easier. |

Two new tests were loosened by their authors before they settled, and have no separate verdict. `RetransmissionsOfANearLinkDoNotPassForAQueue` permits 3 skips of 384 instead of none; it has 1 with its fix and 5 without.
`SwitchFetchesNoPrerollFromSendersThatAreShortOfCpuTime` counts viewers instead of comparing medians, and that form was not run without its fix.

## The fixes of admission, deadlines and the page

Three testers who had not written them read the changed tests from 853588a2 to c565c263. These are laxer or narrower, and they found the others no laxer.

| what changed | account |
| --- | --- |
| `BurstOfTheBitrateShedsNoViewer` permits 5 skips for one viewer instead of 3. | Laxer there. The earliest viewers may skip 17 instead of 42, and all 66 instead of 90. |
| Three cases of `SuccessionTest` accept up to 7 s of lost live input. | They used to require that it was played after its deadline. |
| `NewViewersSkipBehindAShaperWithADeepQueue` may show its expected failure on any of 8 seeds. | Laxer. It has an upper bound now. |
| `test_long_seeder_list.py` is deleted. | Its simulated replacement is stricter, but runs no real processes. |
| `AcknowledgementsJoinTheBursts` has bursts 80 ms apart instead of 350. | It follows the shorter ACK delay. |
| `LongerRoundTripOfALossyLinkDoesNotPassForAQueue` requires 98% instead of 85%. | It lost its expected failure for 100%. |

These later changes have no independent verdict:

- `test_distant_publisher_keeps_up_with_short_segments` has a stall within the first 15 segments as an expected failure. In 853588a2, any stall was one.
- The last commits of the CPU-bound pool changed three simulated tests and the simulator's model of a restart; see their journal files.
- The tests that came with the fixes of the testers' regressions.
- **Laxer, after a failing run:** the expected failure `TwoStalls` permits 8 `recovery` violations instead of 4, which is two viewers instead of one. It stops at its first violating seed, so its bound held by chance. On seeds 1 to 16, 853588a2 has
  violations on six (2, 6, 7, 8, 8 and 24), and b855270b on two (8 and 8). The latter skips 8% more in that scenario, about 2,220 against 2,055, which is not traced.
- The message bound of the worst link at a delay of 2 s, which was new, is now an expected failure with a limit of 8 times. Meeting it [cost segments](bugs/empty-budget-withholds-jobs.md).

## The last review of 0.4.1

A model that wrote none of the tests and no product code read every removed or changed line of tests/sim, tests/audit and src/testbed/check from 6f054a34 to 10a39a90, the simulator's changes, and the removed lines of most unit and
end-to-end tests. It covers the changes that the two sections above list as without a verdict. No scenario file changed. Figures are simulated. The tests that this review added have no review of their own.

### Laxer

| what had changed | verdict |
| --- | --- |
| Three tests of `SuccessionTest` accept a loss of live input while a publisher waits. | The trade is right, because `live_edge` forbade the former playback. But intact input is lost, and no known issue said so. The former assertion is back in three expected failures of `TakeoverCostTest`, with a known issue. |
| The `live_edge` checker adds a standby's lead to every deadline after a takeover from a later copy. | Laxer: the exemption never ends, although the standby catches up. The checker is a part of the executable, and is unchanged. `KnownIssueStandbyWithAnEarlierCopyPlaysAfterItsOwnDeadlines` has the former deadline, and requires the catch-up. |
| The continuity checker permits a needless gap after a takeover in a loop's first iteration. | Laxer, but narrow in time. `KnownIssueTakeoverInTheFirstIterationOfALoopReportsANeedlessGap` has the former assertion. |
| The expected failure of the message bound at 900 ms and 10% loss became an ordinary test at 800 ms. | Laxer, and not recorded. At 900 ms a viewer still sends 2.8 times the reference. That input is an expected failure again. |
| `LongerRoundTripOfALossyLinkDoesNotPassForAQueue` lost its expected failure. | It still skips 2 of 384 segments, so that is restored, as `KnownIssueLongerRoundTripOfALossyLinkCostsAFewSegments`. The bound of 98% stays. |
| `TwoStalls` permits 8 violations instead of 4. | Laxer. On seeds 1 to 9, 0.4.0 has 2 violations on one seed, and 10a39a90 has 8 on one seed and 8% fewer skips. The case already is the expected failure of no violation, so a second one for 4 would add nothing. It now runs all eight seeds, and bounds their sum. |
| `NewViewersSkipBehindAShaperWithADeepQueue` may fail on any of eight seeds. | Accepted. It is strict, has gained an upper bound, and counts the bug as fixed only if all eight pass. |
| test_long_seeder_list.py is deleted. | Accepted. It was an expected failure that was not strict. Its replacement requires 12 viewers instead of 6, in 7 s instead of 8, with up to 200 entries, but without real sockets. |

### As strict or stricter

| what had changed | verdict |
| --- | --- |
| The expected failure of a distant publisher's first segments. | 0.4.0 had no such test. It fails for any stall after 15 segments, and has a known issue. It is not strict, because it runs in real time. |
| The expected failure of the worst link's messages at a delay of 2 s. | 0.4.0 had no such test. It is strict, has upper bounds in both directions, and permits no skip. |
| `CpuShortageTest`, `RestartCostsSomeBrowsersSegments`, and the tests of slow_node_test.cpp and late_publisher_test.cpp. | Stricter, on the same seeds and workloads. |
| The simulator queues handshakes, and resets the sessions of a restarted seeder. | Accepted. It uses the product's own budget and order, and the reset costs a round trip that the former model omitted. The reset also tells the viewer of the restart, as real transports do. Results with browsers are not comparable with those of 0.4.0. |
| The checker locates a loop's segment by the commit's arrival time. | Accepted. It now uses a time that the publisher states, but only to choose among equal bytes, and falls back to the former rule. |
| The simulated feed has no timestamp before its first frame with media. | Accepted: the segmenter has none either. |
| key_replacement_test.cpp, link_change_test.cpp, hostile_class_test.cpp and the rest of reliable_transport_test.cpp. | Cases and seeds were added, and fixtures keep their defaults. |
| known_failures.py lost two entries. | Stricter. |
| The test of the locked-memory limit drops its thread's capabilities. | Sound by reading: with a limit of 0 no burst completes, so loopback cannot cause the splicing. On a kernel that does not enforce the limit it would pass without the fix. |

### Expected failures

- `KnownIssueBusyPoolTest` stopped at its first failing seed. It now runs all eight, and bounds their sum too.
- About 25 cases had no upper bound, and have one now. It is 1.2 to 4 times the present figure for ratios, and wider for small counts, so that it finds a collapse and not a change of timing.
- `CrowdThatIdleSeedersOfOneCoreAdmitIsShedAgain` and `WindowsSpreadTheBacklogOfABusyPool` meet the assertions of 0.3.0, and are ordinary tests again. The first also does on seeds 2 to 5.
- Four that are not strict showed nothing on their seeds: `RestartOnASharedCore` of `KnownIssueBusyPoolTest`, `AmpleRateFromSmallSeeders`, `BacklogOverflowsANarrowLink` and `KnownIssueViewerThatResumesBesideARestartedSiteReportsLate`. The last three have each gained a seed that shows the bug.
- Entries that had none or a partial one gained about 25. One corrected a figure: beside a download with a deep queue, viewers skip 8% (558 of 6,979), and 7% with 0.4.0 (478 of 6,974), where the entry said 4%.

### Promises

| what had become weaker | now |
| --- | --- |
| A takeover with the same feed: "Nothing" had gained a gap on a loop or from a new standby. | Restored, with a new known issue. |
| `integrity` had gained splits and repeats, and `live_edge` an earlier standby, as parts of the promise. | Restored. They are known violations. |
| `upload_cap` "has no conditions", but the threat model had gained the kernel's answers. | It is a known violation. |
| overload.md said that the guarantees assume under 85% CPU load, where `recovery` says 90%. | It is advice for sizing again. |
| A seeder can raise the next epoch's number, and an issuer key can revoke a stream key. | Both are in the known issue of leaked secrets. |
| A viewer fetches no preroll from senders that lack CPU time, and a stream loses its share after 35 s without a publisher. | Unchanged: both are new rules that withdraw no promise. |

### The laxer checks and narrowed promises of 0.4.0

| case | state |
| --- | --- |
| T102, the audit | `skip_after_failure_and_switch` now follows every failure, because the check ignores a seeder that served nobody. Two runs with seed 601 detected it, and had 4 s of preroll at a join without any fault, which is now an expected failure. CI still runs none of the audit's expected failures; the duplicated datagram now has a unit test. |
| T107, fixtures and the `network` fuzzer | As listed. |
| T108, the checker's bounds | As listed. `KnownIssueClipThatIsSentAgainLosesItsStart` and the test of filler below show the cost, but no test has the former widths. |
| T109, inputs without a test | Filler over SRT (36 of 72 skipped) and a standby that joins a loop are expected failures. Publication just after the bootstrap peer's failure passes, as an ordinary test. Unique bytes without timestamps still have none. |
| T110, raised limits | The crowd is restored. The loss of UDP, the delay of 650 ms (it is 720) and the standby with 4.5 s of input are expected failures. The last 30 segments of a player with a clock must all come within 370 ms; the slowest takes 353, so 340 is not restored. `5mbps-lossy` is as listed. |
| T111, tests that pass by their seed | As listed. `RestartOnASharedCore` passes on seeds 9 to 16 too. |
| T112, unbounded expected failures | Bounded, as above. |
| T113, `lab` on many hosts | Restored by the round: the milder links and the special settings are deleted. |
| T114, the audit's exemptions | A declared delay has its former width. The rest is as listed. |
| T115, the checker's exemptions | The backlog of a loop is fixed. The restoration's margin and the lagging seeders have expected failures. Overlapping preroll still passes. |
| T116, alerts and screen delay | As listed, and not run. |
| T117, `load` | As listed, with its expected failure and known issue. |
| N101, N103, N104, N105, N107 and N109 | The promises are restored, and link to their known issues. N101 has an expected failure only in the audit. |
| N102, a loop's first iteration | It is a known issue again, with an expected failure. |
| N106, another encoder's declared delay | Fixed by the round. |
| N108, known violations | Both are known issues with expected failures. |
| N110, test day | test-day.md reports 200 viewers on each machine again, and its failure is a known issue. |
| N111, exact in 0.3.0 | The file, the split on a loop and the undeclared delay on a loop are known issues with expected failures. |

### The fixes from 10a39a90 to 23bd5dcb

The same model read the removed lines of their tests. All that are not listed are as strict or stricter.

| what had changed | verdict |
| --- | --- |
| `BacklogAtTheEndOfASplitBreaksRecovery` runs one seed instead of up to 16, and is no longer strict. | Stricter in its skips, 8 instead of 56. It no longer fails once its bug is fixed, and it does not look for another seed. |
| The test of a waiting viewer that misses an unended broadcast requires a gap of unknown length, where its expected failure required 7 s of skips. | Accepted: the loss is now reported, and no commit gives its length. It permits one played segment fewer. |

A further model, which did not write it, judged 9a76d84e. `BacklogAtTheEndOfASplitBreaksRecovery` is no longer strict, so it would not notice a complete fix. Its bound fell from 56 skips to 8, and the new ordinary test
permits 8 on four seeds together. That is stricter in what the product may do.
It also read 0999fc9e's replacement of the two tests of a short backward step. The new one requires all pictures and all sound for 15 cases, where the former permitted a loss of 0.33 s, so it was stricter. That fix was then undone, and the former tests are back.
