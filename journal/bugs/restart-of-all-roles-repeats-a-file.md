# After a restart of all servers and viewers, a file was recorded again from its start

Found by an independent test of the clients (`recorder_repeats_file_after_site_restart`). The recorder also reported a skip of 9.2 s where
nothing was missing.

**Cause.** Only [running viewers](restart-of-all-servers-repeats-a-file.md) kept a commit. The file therefore began a new timeline, and
`RecordingEnd::measure_gap` counted the downtime by the clock, as it must for a live input.

**Fix.** The position file has the last recorded commit, which a restarted recorder sends to seeders that know no epoch. It waits 1.2 s first,
because a seeder takes only the first Reminder, and that of a viewer that kept running is newer.

**Cost.** A position record has 512 bytes. Other viewers of such a pool join the file at the recording's end, even if they are new, and can report
its start as skipped. For that reason the commit expires after 10 minutes.

**What remains.** The file starts over if no viewer has a recording, or if the commit misses the publisher's wait of 3 s: the recorder starts
over about 1.5 s after the servers. That recorder still reports the downtime, since the commits equal those of a restarted encoder. A longer wait
would delay every file with used keys. A position in the publisher's state directory cannot help: it is the same whether the audience has the
file's start or is new.

**Tests.** `SuccessionTest.RestartedRecorderTellsARestartedPoolWhereItsRecordingEnds` and
`FileOutputTest.SavesTheCommitFromWhichARecentUnfinishedStreamContinues`. `test_restarted_viewer_reports_the_gap_after_a_restart_of_all_servers`
required the false skip, and now has a live input. The expected failures are `SuccessionTest.KnownIssueRestartOfAllServersAndViewersRepeatsAFile`
and `RecordingEndTest.KnownIssueMeasuresAGapBeforeAFileThatStartsOver`.
