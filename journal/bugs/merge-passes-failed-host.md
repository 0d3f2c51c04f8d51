# `merge-reports` passed a run with a failed host

Found by an independent test of the operator tools (`merge_reports_passes_failed_host`). A host was down for half of a
run, and nothing counted as skipped.

**Cause.** Viewers counted from their actual start, and a restarted `lab` replaced its earlier records.

**Fix.** They count from their planned join, and `lab` refuses to replace records of the same run.

**Test.** `test_late_host_counts_what_its_viewers_missed`, `test_killed_host_leaves_no_process_and_is_reported`.
