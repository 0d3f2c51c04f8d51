# A restarted recorder did not report the gap in its recording

Found by an independent test of the clients (`restarted_recorder_leaves_unreported_gap`).

**Cause.** A viewer's reports begin at its first segment, and the position file served only against repeats.

**Fix.** `watch` reports the media between the recording's end and its first segment as one `late` skip, which does not affect `/health`.
That alone counted skips twice: two runs on a full disk led to reports of 11 s for a gap of 5 s. It also missed a gap between two timelines.
So the position file also holds the skips and the stream's end that were reported after the last segment, and that segment's time.
The next stream's commits give the end of the previous one. Unrelated timelines are compared by the viewer's clock, since those of two publishers may differ.

**Cost.** The output's thread saves the skips, because no event may wait for the disk. Those that it has not saved at the exit are repeated.
If a recorder is stopped in mid-stream and all servers restart, the whole pause counts as missing, even if that stream ended in it.

**Tests.** Three `test_restarted_viewer_*` in test_watch.py, `RecordingEndTest` and `FileOutputTest.SavesOnlyTheReportsThatFollowTheLastSegment`.
