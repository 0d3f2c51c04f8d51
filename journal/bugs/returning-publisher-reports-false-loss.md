# A publisher that returned after the end reported a false loss

Found by an independent test of the core: `returning_publisher_reports_false_loss.py`. [The fix of the exit
status](publisher-exit.md) had caused it.

**Symptom.** The active publisher was cut off until its standby had published the rest of the same pipe. It exited with 1.

**Cause.** After the end of the stream it no longer compared commits with its input, so its withdrawn segments stayed missing.

**Fix.** It waits 2 s for the successor's commits, and compares them before it exits. The last commit alone would hide a gap
before it, and may be an empty marker.

**Test.** `SuccessionTest.PublisherThatReturnsAfterTheEndReportsOnlyARealLoss`.
