# Skip reports overstated short segments

Found by an independent test of the core (`skip_of_last_segment_is_overstated`, and one random split).

**The last segment.** After a pause of all seeders across the end of the input, a viewer reported 1,000 ms for 320 ms. It learned of the
overdue segment when the seeders returned, and estimated its duration at once; the end marker came 0.5 s later. The report of the newest
segment now waits for a record until 700 ms after the viewer learned of it, which is within the promised second.
A viewer that learned of the segment before such an outage must still estimate, because its report is due before any record can arrive.
The script still fails now and then (2 of 10 runs), when the marker reaches the viewer late; that delay was not traced. A wait of 850 ms
failed 6 of 24 runs, and was not kept.

**A fragment of 1 ms.** A site that restarted in a split began its timeline just before a keyframe. That start was within the tolerance
between timelines, so viewers reported `no_keyframe` for media that they had played. A segment that cannot be played and ends within that
tolerance is now a duplicate. Anything that is really missing is reported before the next segment.

**Test.** `ShortSegmentReportTest`.
