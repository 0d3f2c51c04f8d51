# A viewer that joins in an encoder stall reports earlier media as skipped (open)

Found by an independent test of the fixes (`viewer_joining_in_encoder_stall_reports_earlier_media`). It needs a stall that outlasts the
stream's age at the join. 0.2.0 did not have this fault.

**Cause.** The viewer dates the stream's start as a segment's ingest time minus its position, which a stall moves past the join.

**Not yet tried.** A Welcome with a commit of that timeline bounds the start.

**Expected failure.** `PlayoutTest.KnownIssueViewerThatJoinsInAnEncoderStallSeemsToHaveWaitedForTheStream`.
