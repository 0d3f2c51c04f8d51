# Denied and switching viewers sent no final report

Found by an independent test (`operator_denied_session_lacks_last_seconds`): the report lacked the last 2 to 5 s of each revoked or expired viewer. Its lead was that 6 of 413 sessions of switching viewers had no final report on loss-free links.

**Cause.** A denied viewer plays its buffer after all of its connections have ended. A switch sent the report only to senders with pending jobs and to the last recipient, which may have ceased to be a sender.

**Fix.** A seeder already remembered connections that had timed out, to count their last request. It now also remembers denied ones, and logs that request's report. A viewer keeps its last three reset connections for it.
At a switch, the viewer first selects a recipient that is open. Keeping denied connections open was rejected, because each later check of the server would have had to exclude them.

**Cost.** Up to 5 MB more for each serving thread, and one more line of the log for each of those connections.

**Tests.** `SessionLogTest.ExpiryIsTheEndOfTheSession` and `EachSwitchLogsAFinalReportAlsoAfterTheLossOfItsRecipient`.

**Real processes.** With 300 viewers of `load` that switch about every 5 s, 33 of 3,135 and 18 of 3,148 sessions lacked a final report before the change, and 0 of 3,164 and 0 of 3,146 after it, in alternating runs. Six revoked viewers now lack no segment.
