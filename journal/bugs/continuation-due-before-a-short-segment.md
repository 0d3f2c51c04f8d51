# Viewers skipped an earlier feed's continuation after a short segment

Found by an independent test of the operator's tools (`earlier_standby_feed_is_skipped_after_short_segment.py`). The
primary's pipe closed one frame into a segment, beside a standby whose feed was 280 ms earlier. Viewers skipped 2 s.
Version 0.2.0 did not have this bug.

**Cause.** The continuation had an earlier ingest time than the short segment, and its deadline passed while that
segment waited for its own release.

**Fix.** A complete segment is released no later than the one that begins at its end.

**Test.** `InputEndTest.ContinuationFromAnEarlierFeedIsPlayedAfterAShortSegment`.
