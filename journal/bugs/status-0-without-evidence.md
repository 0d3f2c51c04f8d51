# `publish` exited with 0 unless it had seen a loss

Found by simulated outages, and by an independent test of the core (`file_omitted_during_fallback_exits_with_success`). The stream
lacked input after a return over 30 s past a gap, beside a shorter copy or a fallback file, and if a commit had reached no seeder.

**Cause.** `InputCoverage` counted only its own discards and the gaps that a received commit signed.

**Fix.** Once the stream has a segment of the input, status 0 needs evidence for all the rest. An unchanged count of HLS breaks shows
that no gap lies among commits that never arrived, so no new signed field is needed. The end of the input must be located, or lie
within the segment that continues the last match. A segment that viewers cannot start at counts as missing after a gap.
Of 4,200 random outages, 125 gave status 0 with unpublished frames before, and none after (simulated).

**Cost.** Input that another encoder has replaced is now an error. So is an outage whose unavailable commits include a timestamp
discontinuity. The stated size is an upper bound. No digest verifies an input's last partial segment.

**Tests.** In `PublisherReturnTest`: `RandomOutagesGiveStatus0OnlyIfTheWholeInputIsPublished`, `ReturnAfterOver30SecondsIsAnErrorOnlyAfterAGap`,
`CommitThatReachedNoSeederIsAnError`, `SegmentWithoutAKeyframeAfterAGapIsAnError`, `InputThatAnotherEncoderHasReplacedIsAnError` and
`PartOfAFileThatAFallbackHasReplacedIsAnError`.
