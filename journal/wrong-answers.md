# The wrong answers of 0.3.0, and what became of each

Version 0.3.0 had 57 recorded bugs that lost data or answered wrongly (A1 to A57), and a review found eleven more (W1 to W11).
A model that wrote none of the fixes checked that each test below exists and covers its bug, and judged each proof. Rows A3, A4, A14, A20, A24, A31, A32, A35, A45, A49, A52 and W1 have changed since.

| outcome | meaning | A rows | W rows |
| --- | --- | --- | --- |
| Fixed | The answer is right. | 26 | 11 |
| Reported | The loss remains, and an event states it with true bounds. | 12 | 0 |
| Ambiguous | Two histories give the same observations and need different answers. "Argued" means that no test compares the two. | 16 | 0 |
| Open | Some case is still wrong without such a proof, even if the recorded case is fixed. | 3 | 0 |

A *loop* is a feed whose bytes repeat. A delay is *declared* by `--feed-delay-ms`. Tests whose names have `KnownIssue` are expected failures.
[weakened-tests.md](weakened-tests.md#the-continuity-redesign) lists what the fixes made worse.
[docs/known-issues.md](../docs/known-issues.md) lists the open bugs, including those that were found later and have no row here.

| ID | bug | outcome | regression test or proof |
| --- | --- | --- | --- |
| A1 | A sender's reconnection on a loop omits an iteration without a report. | Reported | The iteration is still omitted, because a copy that is one iteration late sends the same datagrams. Until the loop has repeated once, the estimate is 0 and only the bounds are right. `ReconnectionEqualsACopyThatIsOneIterationLateAndIsReported` |
| A2 | An outage of a loop is reported without its whole iterations. | Fixed | `OutageIncludesItsWholeIterations` |
| A3 | A publisher's restart on a loop omits an iteration without a report. | Reported | From one UDP or RTP sender, only the downtime is lost: `RestartOnALoopAtTheSamePortOmitsOnlyItsDowntime`, `test_restart_on_a_loop_from_one_udp_sender_omits_only_its_downtime`. Otherwise 12 s are omitted, and the skipped sum is within 100 ms. In the first iteration, only the bounds are right. `RestartOnALoopedFeedReportsWhatItOmits`, `LastSegmentBeforeARestartOnALoopIsReported`, `SegmentAfterTwoRestartsOnALoopIsReportedInTime` |
| A4 | A lagging standby on a loop repeats or omits an iteration. | Reported | RTP, a common flow, a common start or a declared delay is exact: `RtpNumbersMeasureAnyLagOnALoop`, `StandbyThatJoinsALoopAtAnyPointLosesNothing`, `LoopedInputContinuesInTheSameIteration`, `DeclaredDelayOfWholeIterationsKeepsTheIteration`. An unknown lag costs a reported omission: `NoUndeclaredDelayRepeatsALoop`. An early copy in a loop's first iteration is ambiguous: `AmbiguitiesOfTheCheckerGiveTheSameCommits` |
| A5 | A new publisher discards a clip that is sent again within 12 s. | Reported | The input is also that of a copy 11 s late, and the bounds cover both. `OmissionOfAClipThatIsSentAgainWithinTheLagOfACopyIsReported` |
| A6 | A clip that is sent again without its first datagram is discarded. | Reported | Its datagrams are those of a late copy. `SenderThatStartsAtTheRestartRepeatsNothingAndIsReported`, `RestartWithTheSameClipOmitsAndReportsWhatWasPublished` |
| A7 | A late copy that begins at an encoder restart repeats media. | Fixed | `SenderThatStartsAtTheRestartRepeatsNothingAndIsReported` |
| A8 | A looped file repeats an iteration after a live feed. | Ambiguous | Live feeds that joined different iterations sign equal commits: `LiveFeedsThatJoinDifferentIterationsGiveTheSameCommits`. The file plays whole, and the gap has no maximum: `FileAfterALiveFeedPlaysWholeBehindAnUnknownGap` |
| A9 | A large file of joined clips repeats after a live feed. | Reported | It still repeats, as every file now does after a live feed, behind a gap without a maximum. That is a removed feature and no ambiguity. `FileIsNotSearchedForALiveFeed` |
| A10 | A restart on another encoder with close timestamps misstates the gap. | Ambiguous | Proof: `EarlierCopyAndEncoderWithCloseTimestampsGiveTheSameObservations`. Bounds: `BoundsCoverAnEarlierCopyAndAnEncoderWithCloseTimestamps` |
| A11 | A restart on a very late copy overstates the gap. | Ambiguous | Proof: `CopyThatLagsByTheWholeStreamAndRestartedEncoderGiveTheSameObservations`. Bounds: `BoundsCoverACopyThatLagsByTheWholeStreamAndARestartedEncoder` |
| A12 | A takeover in an opening still picture repeats it. | Fixed | `TakeoverInAnInitialStillPictureContinuesTheRun` |
| A13 | The publishers of a slide-show file alternate and repeat media. | Fixed | `test_file_of_still_pictures_causes_no_takeover` |
| A14 | An encoder restart in a video pause is not reported. | Reported | `EncoderRestartDuringAPauseIsReported`, `EncoderRestartAfterAShortAudioPesPacketIsReportedExactly`. On real processes, the estimate is 6,997 ms for 7 s. It was 6,763 ms while the last audio PES packet, of 85 ms, counted as long as its predecessor. |
| A15 | A skip early in a video pause is 2 s off. | Fixed | `EachSegmentOfAPauseHasTheDurationOfItsOwnMedia` |
| A16 | The gap of an outage early in a pause includes played audio. | Fixed | `GapEarlyInAPauseExcludesTheAudioBeforeIt` |
| A17 | An outage later in a pause is understated. | Fixed | `OutageDuringAPauseIncludesTheOffsetOfTheAudio` |
| A18 | A publisher that starts in a pause counts it twice. | Fixed | `JoinBeforeADelayedKeyframeCountsThatPauseOnce` |
| A19 | Audio bursts nearly double the media time. | Fixed | `AudioBurstsDoNotLengthenTheMediaTime` |
| A20 | A timestamp jump after a pause counts as media. | Ambiguous | A jump of up to 1 s: `TimestampJumpOfUnderASecondEqualsAPauseOnAPathThatCatchesUp`. Larger ones are fixed: `ForwardTimestampJumpAtTheEndOfAPauseIsNotCounted` |
| A21 | A restart of all servers and viewers repeats a file. | Fixed | A checkpoint holds for 10 minutes, or at any age for a named broadcast. `RestartOfAllServersAndViewersContinuesAFileFromItsCheckpoint` |
| A22 | A recorder reports a false skip before a file that starts over. | Fixed | `FileThatStartsOverIsAnUnknownGapAndNoSkip` |
| A23 | Servers that restart without state repeat a file. | Fixed | Viewers drop the offsets that they have played. `ImmediateRestartOfAllServersWithoutStatePlaysAFileOnce` |
| A24 | Restarted servers repeat a later live copy. | Fixed | `ImmediateRestartOfAllServersRepeatsNothingOfALaterLiveCopy`, `LateCopyOfAStillPictureRepeatsNothingAfterBothPublishersRestart`, `LateCopyOfALoopRepeatsNothingAfterARestartOfAllServers` |
| A25 | A stale recorder removes the start of the next stream. | Fixed | `SeedersReplaceAStaleRecordersCommitWithTheSavedEnd`. If no server has state, it is ambiguous: `WithoutAnyStateAnEndedAndAnInterruptedStreamGiveTheSameCommits` |
| A26 | A restart before a file's first commit reports the downtime as skipped. | Fixed | The announced segment is still reported at its deadline, and its media then plays. `RestartBeforeTheFirstCommitOfAFileIsNoGap` |
| A27 | A publisher that returns after 30 s repeats an ended stream. | Fixed | `FinalCommitIdentifiesAWhollyMissedFile` |
| A28 | A viewer that misses a pool restart and a whole stream does not report the rest of its own. | Reported | The gap has no maximum, and the skip is marked as an estimate. `RestOfAStreamIsUnknownAfterARestartAndAnotherEnd` |
| A29 | A viewer that misses an end and a pool restart reports the idle time as a gap. | Reported | The bounds are true without any state: `IdleTimeAfterAnUnknownEndIsNotCertainlyMissing`. With a known end, the sum is exact: `GapOverAnEndOmitsTheIdleTime` |
| A30 | A waiting viewer that is cut off does not report the media between two input gaps. | Fixed | `ViewerThatWaitedInAPauseAccountsForTheMediaBetweenLaterPauses` |
| A31 | Numbers decrease after a restart without state and with an earlier clock. | Ambiguous | Until a viewer reports, the publisher's state, seeders and clock are those of a first start: `NumbersAfterARestartWithoutStateAreTheSameForAnyClockOfThePredecessor`, `EachViewersNumbersAscendAfterAllServersRestartWithAClockThatIsBehind` |
| A32 | A short last segment is reported as 1 s. | Ambiguous | Segments of 320 ms and 1 s have one descriptor, and the report is due before the commit: `ShortLastSegmentAndAWholeOneHaveTheSameDescriptor`. It is marked, and a later gap is exact. `ReportBeforeTheCommitIsMarkedAsAnEstimate` |
| A33 | Viewers repeat media if both sides of a split began the stream. | Fixed | `SidesThatJoinedTheFeedAtDifferentPointsRepeatNothing`, `CopyThatPrecedesAllKnownSegmentsIsNotRepeated`, `LaggingTimelineWithOtherPositionsRepeatsNothing`, `LateCopyOfALoopWithoutTimestampsRepeatsNothing`. A loop costs an omission, and only its bounds are right: one run on real processes reported 12.8 s for 6 s. |
| A34 | Viewers understate the gap in such a split. | Fixed | The change of sides costs one more segment. `GapBeforeALeadingTimelineIsMeasuredByItsTimestamps` |
| A35 | A split publishes later media under lower numbers. | Ambiguous | Each side observes what it would if the other had failed, and must then publish: `SplitAndFailureOfTheOtherSideGiveTheSameNumbers`, `EachViewersNumbersAscendAlthoughThoseOfTheTwoSidesInterleave` |
| A36 | `publish` exits with 1 for a late segment that viewers played. | Ambiguous | Proof: `SameLateCommitIsPlayedOrSkippedDependingOnTheViewer`. Status 3 now means late: `ShortOutageHasTheLateStatusUnlessViewersPlayEverything` |
| A37 | It exits with an error for media that the other side of a split published. | Ambiguous | The histories differ only in the viewer's side: `ViewerOnTheStandbysSideOfASplitSkipsWhatOnlyTheOtherSidePublished`, `KnownIssueStatusAfterASplitIsThatOfThePublishersOwnSide` |
| A38 | It exits with 0 despite a gap over 30 s old. | Fixed | `PrimaryWithoutACommitFailsAfterAGapOver30SecondsBeforeItsReturn` |
| A39 | It exits with 0 despite a gap if its only commit reached no seeder. | Fixed | The status is 5, unknown. `FileWhoseOnlyCommitReachedNoSeederFailsAfterAGap` |
| A40 | It exits with 0 despite a gap if it returns during the next stream. | Fixed | The status is 5. `FileThatReturnsAfterTheNextStreamFailsAfterAGap` |
| A41 | Plain UDP plays a loss of 16 packets. | Ambiguous | `LossOf16PacketsWithinAFrameEqualsAnIntactStreamWithASmallerFrame`. The input is marked as unverified, also for A42 to A45: `MarksPlainUdpAsUnverifiedUntilRtpTakesOver` |
| A42 | It plays a loss of a PID's first packets. | Ambiguous | `LossOfTheFirstPacketsOfAPidEqualsAnIntactStreamWithALaterStartOfIt` |
| A43 | It plays swapped datagrams. | Ambiguous | `SwapOfDatagramsWithoutACommonPidEqualsAnIntactStreamWithAnotherInterleaving` |
| A44 | It plays duplicated tables. | Ambiguous | `DuplicateOfTablesWithConstantCountersEqualsAnIntactStreamThatRepeatsThem` |
| A45 | It reports a gap after playing the hole. | Open | Fixed for a PES packet within one segment: `GapCoversTheHoleOfABurstWithinAnInterleavedPesPacket`. Before a cut, the histories are equal beyond the deadline of a short delay: `LossOfEarlyAudioEqualsAnIntactStreamBeyondAShortDeadline`. For a subtitle, they are beyond any: `LossOfASubtitleEqualsAnIntactStreamUntilTheNextSubtitle` |
| A46 | A stalled socket gets a partial segment at exit. | Reported | An `undelivered` event names the missing bytes. `KnownIssueStalledSocketLacksBytesAtExitWhichAreNamed` |
| A47 | A suspended write ends after the deadline, and is reported as played in time. | Reported | `played` has the true time and `late_ms`. `test_viewer_that_is_suspended_during_a_write_plays_nothing_after_its_deadline` |
| A48 | One of two identical reconnecting players misses media. | Reported | An `undelivered` event names each segment. `KnownIssueSlowerOfTwoIdenticalPlayersMissesSegmentsWhichAreNamed` |
| A49 | A CDN gets two final playlists if one origin skips near the end. | Open | The origin fetches the end again: `BackfillGivesOneFinalPlaylistAfterSkipsOfOneOriginNearTheEnd`, `test_origin_that_skips_near_the_end_serves_the_whole_final_playlist`. That now includes a token with a viewer limit. Without a seeder, an origin cannot know whether another has the whole list (argued). After a skip before the last takeover, the lists still differ, and are compatible: `FinalPlaylistAfterASkipIsASuffixOfTheWholeOne` |
| A50 | A truncated revocation file passes as complete. | Fixed | `RefusesEveryTruncation`. An imported text file without a later checkpoint equals an interrupted write ([argued](revocation-storage.md)): `WarnsThatAnInterruptedWriteMayBeATruncation` |
| A51 | Revocations that only stopped servers have do not apply. | Ambiguous | All datagrams are equal with and without one: `RevocationOfAStoppedServerIsUnobservableUntilItReturns` |
| A52 | A dishonest seeder confirms a revocation alone. | Ambiguous | It can send all that an honest seeder relays: `DishonestSeederCanSendTheRepliesOfAnHonestPool`. `revoke` warns unless it is listed under two addresses: `ReportsThatAllConfirmationsCameThroughOneSeeder`. Fixed if an honest one answers: `ReachesAnHonestSeederAfterADishonestOneHasConfirmedTwice` |
| A53 | Audience metrics omit an exiting viewer's lost report. | Ambiguous | A crash and a partition give equal counters for different true counts: `TimedOutConnectionsMarkTheCountsAsLowerBounds` |
| A54 | A healthy seeder is called unreachable. | Fixed | `test_an_unused_seeder_has_no_alert_if_viewers_probe_extra_candidates`, `ProbesCountTheStoppedSeedersAmongTheCandidates` |
| A55 | A loss alert outlasts the repair. | Fixed | Without fresh evidence, the alert says only that viewers avoid the seeder. `test_lossy_alert_ends_within_45_s_of_a_repair_before_any_viewer_retries` |
| A56 | A `nice` process inflates a seeder's reported load. | Open | The hint to viewers and the core's metric keep the error. The argument covers only /proc/stat, and other counters tell the histories apart. `KnownIssueSystemTimeOfAProcessWithAPositiveNiceValueIsLoad`. The CPU alert's metric is fixed: `RunQueueDelayLimitsTheLoadOfOtherProcesses` |
| A57 | A slow host reports too little capacity. | Fixed | Shown in the simulator, whose cost model changed with the fix, and not on a real slow host. `SlowHostIsNotTakenForASlowLink`, `SuccessiveCopiesOfALoneMessageShareOneMessage` |
| W1 | A short segment fixes a standby in an old iteration, and its takeover loses 10 s without a report. | Fixed | `ShortSegmentOfAnOldIterationDoesNotFixTheLock`, `LagOnALoopOutlastsATakeoverAndALossOfTheFeed` |
| W2 | A timestamp jump freezes a live pipe for 7.8 s without a report. | Fixed | `TimestampJumpDuringTheLeadOfALiveWriterCausesNoPause`. In a writer's first 3 s, the stream can still wait until that is known to be live. |
| W3 | On a 3 Mbit/s link, one viewer in nine never starts and reports nothing. | Fixed | `EveryViewerStartsAndPlaysMostOfWhatItsLinkCarries`, `ViewerThatCannotStartLogsTheCause` |
| W4 | A TOML key with 200,000 parts gives SIGSEGV. | Fixed | `RefusesADeepKeyInEveryPosition`, `test_deeply_nested_toml_key_is_refused` |
| W5 | Two pools with one key set merge when a seeder moves between them, and viewers get the other match. | Fixed | `SeederMovesToThePoolWithTheHigherEpoch` and the rest of `TwoPoolsTest`. Two pools' tags collide with a probability of up to 1 in 16,384. |
| W6 | `revoke 'ID1:ID2#TOKEN1'` ignores ID2, and `--token-file` reads a line until memory runs out. | Fixed | `RefusesASecondIdWithAnySeparator`, `RefusesAnEndlessLine`, `test_endless_file_is_refused_within_bounded_memory` |
| W7 | Seeders discard a browser's report of a stopped epoch. | Fixed | `DeliversEveryMessageThatAViewerSends` covers the filter. No test follows a browser's report to the publisher. |
| W8 | A revoked or expired link plays over HLS if no seeder answers. | Fixed | With the CDN configuration of docs/cdn.md: `test_page_plays_over_hls_only_while_its_token_is_valid` |
| W9 | The pages blame the connection when all seeders are down or the keys have changed, and call a revoked token "not running". | Fixed | `test_page_blames_the_connection_only_if_its_web_server_is_silent_too`, `test_local_page_keeps_the_error_of_a_viewer_until_another_runs` |
| W10 | `watch` exits while an HLS player waits for the first playlist. | Fixed | `PlayerThatWaitsForTheFirstPlaylistIsNotIdle` |
| W11 | The runbook's first command lacks `--key`. | Fixed | `test_first_command_of_the_runbook_writes_a_link` |

## The three open rows

- **A45.** The proof covers only delays of under 1.3 s. At the default of 4 s, a longer wait would put the gap before the hole: `KnownIssueGapFollowsTheHoleOfEarlyAudioBeforeACut`.
- **A49.** The second viewer starts within the newest epoch, like any viewer. Starting in an earlier one was not built.
- **A56.** Subtracting the system time of `nice` processes needs a scan of /proc on a serving thread, and still fails in a container. That was not built. The estimate is already limited by the
  thread's run queue delay, but that separates little. In one run on one core of Linux 7.3, a thread with 10% load waited for 0.7% of the time alone, for 4.0% beside bursts of system calls at `nice` 19, and for 5.4% beside
  the same bursts at its own priority. The limit was 0.17, 0.52 and 0.68. Such a process therefore does delay a seeder, and most of the reported load is real for a viewer.

## A45: only a cut has no time to wait

A loss of 16 packets within a PES packet shows at that packet's end. Input is now held from the start of each PES packet with a reliable length, but never at a cut, so no segment is later.
Holding each cut for up to 420 ms would fix the rest at a delay of 4 s. The publisher does not know its viewers' delays, and the wait exceeds the 300 ms that a short one leaves. That loss is reported one segment late.

## A49: a second viewer

A longer live delay for the origin's only viewer was rejected by reasoning: a segment that is never published would then stall every origin's playlist.
A backfill at each skip would double the traffic of a link that has just failed. At the end of a stream the link is idle, so only then does a second viewer
fetch the last 14 s, with early release. The origin rebuilds its list whenever a segment closes a hole. The second viewer has the ID of the first, so a viewer limit counts them as one.
