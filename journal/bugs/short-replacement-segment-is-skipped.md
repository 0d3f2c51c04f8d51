# Viewers skip a successor's segment that has fewer parts than they reused (fixed)

Found by an independent test of the stream's failures. A standby started on the same file 1.6 s before the primary, which was killed after
about 4 s. Viewers skipped 1 s, although the standby published the next byte in time.

**Cause.** The pause of the standby's file cut segments of one to three frames. Viewers had already reused parts of the primary's longer open
segment. `PartReuse::revoke_wrong_parts` reset those pointers but kept the vector's size, so `TimelineEntry::is_complete` found a null
part after the segment's last one until the deadline.

**Fix.** The revocation removes the trailing null parts. It has no cost outside a revocation.

Test: `PartReuseTest.PlaysAReplacementWithFewerPartsThanWereReused`.
