# A viewer that had exited ended a resumed one

Found by an independent test of the viewer limit (`closed_viewer_displaces_resumed_viewer`).

**Cause.** A viewer counted from its start to its latest request, also for the time of a suspension in between.

**Fix.** Reports also carry the time since which a connection's requests have had no gap over 2.5 s. That shows a
viewer's presence, and its start only orders it.

**Cost.** An entry has 37 bytes, not 29.

**Test.** `ViewerCounterTest.DoesNotCountAViewerWhileItIsSuspended` and
`ViewerReporterTest.ReportsTheActivitySinceTheLastGap`.
