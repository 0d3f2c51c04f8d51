# The packaged service published a file twice after a short outage

Found by an independent test of the fixes (`service_repeats_file_after_late_segment`), which applied the unit's restart policy.

**Cause.** A file that was complete but [partly late](late-publication-exits-with-success.md) gave status 1, like a
failure that a restart repairs. A failed write of the events file did the same.

**Fix.** Once nothing of a file remains to be published, any error gives status 3, on which the unit does not restart.
A pipe keeps status 1, because a restart does not read it again.

**Cost.** Other supervisors need the same exception. systemd itself was not run.

**Test.** `test_service_does_not_repeat_a_file_that_was_published_late`.
