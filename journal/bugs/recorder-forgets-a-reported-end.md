# A recorder forgot the end of a stream that it had reported

Found by an independent test of the clients. A recorder that started after the end reported the rest of its stream. After another restart,
and one of the seeders, it reported the idle time as skipped. Within 10 minutes, it also told the seeders to continue the ended stream, so
all viewers missed the start of the same file.

**Cause.** `report_missed_end` saved the gap, but not that the stream had ended.

**Fix.** It saves that too, as long as no next stream has a commit.

**Test.** The second half of `test_restarted_viewer_reports_the_gap_after_the_last_deadline`.
