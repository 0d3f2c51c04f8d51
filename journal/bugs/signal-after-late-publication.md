# A publisher that was stopped after a short outage exited with status 1

Found by the end-to-end tests. Its viewer had skipped nothing. The fix for late publication had caused this.

**Cause.** The error for a segment that may have been too late also applied to a stop by a signal.

**Fix.** After a signal, only discarded input is an error, as in version 0.2.0.

**Tests.** `SuccessionTest.ShutdownAfterALateSegmentIsNoError`, and `test_roles_follow_a_renumbered_network_and_outlast_sighup`
whenever its outage reaches 2 s.
