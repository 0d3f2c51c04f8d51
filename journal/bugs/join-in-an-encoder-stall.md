# A viewer that joins in an encoder stall reports earlier media as skipped

Found by an independent test of the fixes (`viewer_joining_in_encoder_stall_reports_earlier_media`). It needs a stall that outlasts the
stream's age at the join. 0.2.0 did not have this fault.

**Cause.** The viewer dates the stream's start as a segment's ingest time minus its position, which a stall moves past the join.

**Fix.** A viewer has not waited for any position up to that of the commit in its first Welcome, whatever the times suggest.

**Test.** `PlayoutTest.ViewerThatJoinsInAnEncoderStallHasNotWaitedForTheStream`.
