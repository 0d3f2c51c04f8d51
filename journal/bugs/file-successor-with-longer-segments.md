# A file's successor with longer segments misplaced its media

Found by an independent test on real processes (`core4_file_successor_with_longer_segments_misplaces_media`). After a predecessor with segments of 100 or 250 ms, the positions were 400 to 560 ms too high, and a gap had false bounds.

**Cause.** After a seek to the predecessor's cut, the first segment lacks its start but has its whole duration. The first guess was another fault: a commit within the open segment was placed by arrival times, which are all equal after an unpaced read.
Fixing only that left 3 of 8 streams wrong.

**Fix.** A file places both kinds of commit once the segment is finished, by their timestamps. All 8 streams then had true positions.

**The skip.** A standby that had just read its file unpaced signed an ingest time 290 to 390 ms before its predecessor's last. Viewers release only one segment early for that, so several short ones made the successor's late,
and 1.1 to 1.4 s were skipped in 3 of 8 streams. A file is now never due before its predecessor. That costs nothing, because a file has no live edge.

**Tests.** `ShortCommitTest.IsPlacedWithinALongerSegmentOfAFileByItsTimestamp` and `SuccessionTest.FileStandbyIsNotDueBeforeTheShortSegmentsOfItsPredecessor`.
