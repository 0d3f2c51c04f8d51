# After a restart of all servers and viewers, a file is recorded again from its start (open)

Found by an independent test of the clients (`recorder_repeats_file_after_site_restart`).

**Cause.** Only [running viewers](bug-restart-of-all-servers-repeats-a-file.md) keep a commit. The publisher's state is the same whether the
audience has the file's start or is new.

**Not yet tried.** The recorder can save its last commit in the position file, and send it as a Reminder to seeders that know no epoch.

**Expected failure.** `SuccessionTest.KnownIssueRestartOfAllServersAndViewersRepeatsAFile`.
