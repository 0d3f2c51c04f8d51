# The audience metrics lacked each viewer's last segments

Found by an independent test of the operator's tools: the seeders counted 224 of the 232 segments of 30 viewers.

**Cause.** The counts wait for the next request, and the closing requests did not take them.

**Fix.** At its exit, a viewer puts them into the closing request to the sender that it heard last. That request is not
repeated, so its loss still loses them.

**Test.** `AudienceMetricsTest.CountsTheLastSegmentsOfExitingViewers`.
