# A restarted recorder did not report the gap in its recording

Found by an independent test of the clients (`restarted_recorder_leaves_unreported_gap`).

**Cause.** A viewer's reports begin at its first segment, and the position file served only against repeats.

**Fix.** `watch` reports the media between the recording's end and its first segment as one `late` skip, which does not affect `/health`.

**Cost.** What the previous run skipped after its last recorded segment is reported again. A gap between two timelines has no known duration, and no report.

**Test.** `test_restarted_viewer_reports_the_gap_in_its_recording`.
