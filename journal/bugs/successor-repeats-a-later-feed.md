# A successor repeated a later feed, or dropped a repeated clip

Found by an independent test of the standby: `new_publisher_on_later_feed_repeats_media.py`,
`repeated_clip_is_never_published.py`, `looped_feed_beside_standby_repeats_media.py`,
`takeover_without_matching_segment_misstates_gap.py` and
`takeover_after_own_outage_reports_false_skip.py`.

**Symptom.** A new publisher on a feed that was 3 s later repeated 2 s. A clip that was sent again after a restart was never
published. Skips of 290 ms and 1 ms were reported between consecutive bytes.

**Cause.** "No match yet" counted as "another encoder", and any match as "a copy", at any lag. Timestamps counted only within
1 s of the arrival times and only without overlap. The 1 ms was the minimum duration of a segment without a frame.

**Fix.** `find_resume_point` classifies the input as a copy, on the same clock, undecided or different. Different requires a
commit whose timestamps the input covers with other bytes, or a lag above `kMaxCopyLag`. That is 12 s, because SRT may add
10 s. Related cuts within 10 ms are the same cut. A match at the expected position precedes any other, for looped feeds.

**Cost.** The input buffer holds 16 s instead of 8 s, and a standby with another encoder hashes twice as much. After a restart
of the encoder within a stream's first 12 s, the first segment waits up to 2 s for the comparison. A clip that is sent again
within 12 s of its first byte to a new publisher counts as a copy. A new publisher takes another encoder whose timestamps
follow the newest commit's, within 12 s of the expected ones, for the same clock: no evidence separates the two.

`restart_on_other_encoder_overstates_gap.py` shows that: 10 s are reported for an interruption of 2 s. With one clip on both
of its paths, the successor sees the same times and 10 s are missing, so arrival times would hide 8 s. Only a late clock that
began after the failure counts as a restarted encoder (`RestartTest`). The rest is
`SuccessionTest.KnownIssueRestartOnAnEncoderWithCloseTimestampsMisstatesTheGap`.
`EarlierCopyAndEncoderWithCloseTimestampsGiveTheSameObservations` runs both histories: the successor has the same input, and
the commits differ only in the digests of bytes that it never receives. A signed hash of the tables or parameter sets would not
separate two encoders with the same settings, which a backup usually has.

**Tests.** `SuccessionTest.NewPublisherOnALaterFeedRepeatsNothing`, `ClipThatIsSentAgainBeyondTheLagOfACopyIsPublished`,
`GapBeforeAFeedWithAnotherLagIsMeasuredByTimestamps`, `RandomPublishersOfOneSourcePlayOrReportEachFrameOnce`, and
`TakeoverTest.SegmentWithoutAFrameCausesNoGap`.

The converse is open for the same reason. A copy that lags by more than the stream's whole length passes for a restarted encoder, so seed
2594 of the property test reports a gap of 2 s as 6.7 s (`SuccessionTest.KnownIssueRestartOnACopyThatLagsByTheWholeStreamOverstatesTheGap`).
`CopyThatLagsByTheWholeStreamAndRestartedEncoderGiveTheSameObservations` runs both histories. Of seeds 10,000 to 15,399, six fail in this way.
In one more, a successor reports a segment as too late for reliable delivery, which the viewer has still played.
