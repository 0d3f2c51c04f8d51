# The audience metrics lacked each viewer's last segments

Found by an independent test of the operator's tools: the seeders counted 224 of the 232 segments of 30 viewers.

**Cause.** The counts wait for the next request, and the closing requests did not take them.

**Fix.** At its exit, a viewer puts them into the closing request to the sender that it heard last.

A review of the open bugs noted that one lost datagram still lost them: at 10% loss, the seeders counted 774 of the 800 segments
of 100 simulated viewers. An exiting viewer now sends five copies of each closing request with new or unacknowledged counts,
and all 800 count. The copies have the same totals, so they count once. Waiting for an answer would delay every exit.

**No fix exists** if nothing arrives between a viewer's last segment and its exit
(`KnownIssueLostReportOfAnExitingViewerIsNotCounted`). A run of losses can also take all five copies.

**Test.** `AudienceMetricsTest.CountsTheLastSegmentsOfExitingViewers*`.
