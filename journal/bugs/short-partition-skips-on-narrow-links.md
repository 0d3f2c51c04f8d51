# A short partition of the publisher costs skips on narrow links

Found by an independent comparison of simulated scenarios. It is still open. After a partition of 1.13 s at a
live delay of 3 s, a segment is published 1.3 s before its deadline. Links of 7 Mbit/s need 0.6 s for it, but 5 of 16 viewers
skip it as `incomplete`, and the next one as `no_keyframe`. The checker finds no violated promise.

That seed had no skip at ef2f06a, but the seed matters more than the version: eight seeds give 50 skips, 0 to 14 each,
and 0.2.0 gives 40, 0 to 12 each.

**Cause.** The jobs for about 200 packets wait at the senders, leave at once when the partition ends, and overflow the link's
queue, which drops about half. The viewer would cancel them only 500 ms and a round trip after the segment's end.

**Attempts** (simulated, eight other seeds, 48 skips before). Larger last-round batches: 46. No repetition of pending jobs: 52.
Running that timeout from the first missing part on links under twice the demand: 0, with no change in the searches. That is the
likely fix. It is not applied, because `SkipsEndAfterASlowdownUnderJitter` then has one late skip, which was not traced.

**Expected failure.** `ShortPartitionTest.KnownIssueViewersOnNarrowLinksSkipTheDelayedSegment`.
