# A pipe's publisher that had been cut off exited with the wrong status

Found by simulated outages of one publisher. It exited with 0 although the stream lacked 2 s of its pipe, if it returned while the
stream ran. It exited with 1 although its standby had published everything, if it returned after the next stream had begun.

**Cause.** `InputCoverage` read each commit once, in ascending order, and only on the newest timeline. After an outage the newest
commit arrives first, in a heartbeat, so the earlier one that signs the gap was never read.

**Fix.** The accounting is repeated from the first unmatched range for as long as commits of that range may arrive. It includes the
timeline on which the input was last found.

**Cost.** At most 128 records are read every 50 ms.

The earlier commits come from the mirror of the window, so they are unavailable after 30 s and in a pool of over 128.
[A later fix](status-0-without-evidence.md) covers that.

**Tests.** `PublisherReturnTest.GapDuringTheOutageIsAnError` and `InputThatTheStandbyHasPublishedIsNoError`.
