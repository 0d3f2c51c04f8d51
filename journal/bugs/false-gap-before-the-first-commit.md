# A restart before a file's first commit was reported as a gap (open)

Found by an independent test of the core. The publisher died after it had announced a file's first segment, and restarted 6 s later.
Viewers reported 7 s as skipped, and then played the whole file.

**Cause.** Without a commit, the restart begins a new timeline, and the old one has no timestamp to relate the two. The viewer then
measures the gap by the ingest times, which is right for a live feed.

The announced segment must be reported at its deadline, and no signed record tells a file from a live feed.

**Failed attempts.** Each was simulated with 40 kill times, of which 2 show the bug.

| change | the waiting viewer of a 12 s file | regression |
| --- | --- | --- |
| The file's publisher adopts the announced timeline at position 0. | skips 1 s and plays 11 s | The viewer loses playable media, also of another file: 5 s with keyframes 5 s apart. |
| It adopts that timeline at 1 s. | skips 1 s and plays 12 s | A viewer that started after the failure reports 1 s too, and has missed nothing. |
| The viewer measures no gap after a timeline of which it has played nothing. | skips 1 s and plays 12 s | On a live feed, it reports 1 s of a loss of 7 s. |

A flag for a file in the signed descriptor would avoid these, and changes the wire format.

**Test.** The expected failure `PublisherReturnTest.KnownIssueRestartBeforeTheFirstCommitOfAFileIsReportedAsAGap`.
