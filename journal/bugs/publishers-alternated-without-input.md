# Publishers took over from each other after their feed had stopped

Found by an independent test of the takeover fixes: `publishers_alternate_after_feed_stops.py`.

**Symptom.** The feed stopped during an outage of the seeders, and the publishers then changed every 1.6 s. A standby whose
feed was 5 s earlier cost the stream its last segment.

**Cause.** Unpublished input counted as arriving, even past its deadline. The successor skipped it, and so still had it.

**Fix.** Only input that can meet its deadline counts. Exempting a pipe that has ended, which must mark the end, still lost the
last segment. It now waits until any later copy would have published the rest. At a lead of 2 s, viewers skipped the
successor's segment because it was due before its predecessor, so ingest times no longer decrease at such a takeover.

**Cost.** If no publisher can publish the rest of a standby's pipe, the stream ends 14 s after that pipe.

**Tests.** `SuccessionTest.InputThatIsPastItsDeadlineCausesNoTakeover` and
`StandbyWithAnEarlierFeedLeavesTheLastSegmentToTheActivePublisher`.
