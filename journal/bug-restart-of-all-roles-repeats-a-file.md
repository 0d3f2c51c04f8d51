# After a restart of all servers and viewers, a file is recorded again from its start (open)

Found by an independent test of the clients (`recorder_repeats_file_after_site_restart`).

**Cause.** Only [running viewers](bug-restart-of-all-servers-repeats-a-file.md) keep a commit. The publisher's state is the same whether the
audience has the file's start or is new.

The recorder also reports a `late` skip where nothing is missing (9.2 s in that test). No record relates the two timelines, so
`RecordingEnd::measure_gap` counts the downtime by the clock, as it must for a live input.

**Not yet tried.** Neither symptom has had an attempt. The recorder can save its last commit in the position file, and send it as a Reminder to seeders that know no epoch.

**Expected failures.** `SuccessionTest.KnownIssueRestartOfAllServersAndViewersRepeatsAFile`, and for the skip
`RecordingEndTest.KnownIssueMeasuresAGapBeforeAFileThatStartsOver`. `test_restarted_viewer_reports_the_gap_after_a_restart_of_all_servers`
requires that skip with a file as its input, so a fix must give it a live one.
