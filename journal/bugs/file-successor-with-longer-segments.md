# A file's successor with longer segments misplaced its media

Found by an independent test on real processes (`core4_file_successor_with_longer_segments_misplaces_media`). After a predecessor with segments of 100 or 250 ms, the positions were 400 to 560 ms too high, and a gap had false bounds.

**Cause.** After a seek to the predecessor's cut, the first segment lacks its start but has its whole duration. The first guess was another fault: a commit within the open segment was placed by arrival times, which are all equal after an unpaced read.
Fixing only that left 3 of 8 streams wrong.

**Fix.** A file places both kinds of commit once the segment is finished, by their timestamps. All 8 streams then had true positions.

**Test.** `ShortCommitTest.IsPlacedWithinALongerSegmentOfAFileByItsTimestamp`.
