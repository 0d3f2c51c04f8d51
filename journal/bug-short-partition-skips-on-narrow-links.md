# A short partition of the publisher costs skips on narrow links

Found by an independent comparison of simulated scenarios. It is still open, and not traced. After a partition of 1.13 s at a
live delay of 3 s, a segment is published 1.3 s before its deadline. Links of 7 Mbit/s need 0.6 s for it, but 5 of 16 viewers
skip it as `incomplete`, and the next one as `no_keyframe`. The checker finds no violated promise.

That seed had no skip at ef2f06a, but the seed matters more than the version: eight seeds give 50 skips, 0 to 14 each,
and 0.2.0 gives 40, 0 to 12 each.

**Expected failure.** `ShortPartitionTest.KnownIssueViewersOnNarrowLinksSkipTheDelayedSegment`.
