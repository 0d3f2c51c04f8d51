# A restart before a file's first commit was reported as a gap (open)

Found by an independent test of the core. The publisher died after it had announced a file's first segment, and restarted 6 s later.
Viewers reported 7 s as skipped, and then played the whole file.

**Cause.** Without a commit, the restart begins a new timeline, and the old one has no timestamp to relate the two. The viewer then
measures the gap by the ingest times, which is right for a live feed.

No fix was tried. The announced segment must be reported at its deadline, and no signed record tells a file from a live feed.

**Test.** The expected failure `PublisherReturnTest.KnownIssueRestartBeforeTheFirstCommitOfAFileIsReportedAsAGap`.
