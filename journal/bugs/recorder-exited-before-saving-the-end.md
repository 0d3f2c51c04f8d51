# A recorder exited before it had saved the end of its stream

`test_restarted_viewer_reports_the_gap_after_the_last_deadline` failed in CI, and then in 12 of 12 parallel runs. 0.4.0 passed 12 of 12, and this code had passed once.

**Cause.** A recorder that starts after its stream's end reports the rest as skipped, and saves the end only at its next status update, up to 100 ms later.
SIGTERM in between left a position within the old stream. The next process then logged that the seeders take no viewer, instead of that no stream has
started. 0.4.0 has the same window; why the test now falls into it was not traced.

**Fix.** A shutdown saves the end too. The test then passed 10 of 10 parallel runs. SIGKILL within that window still gives the misleading message.

**Test.** That one, unchanged.
