# A takeover in a loop's first iteration can omit or repeat it silently

Recorded as a limit in [unknown-lag.md](../unknown-lag.md). A review objected that a `gap` from 0 is true both for a punctual copy and for one that is whole iterations early.

**Failed attempt.** `is_unique` required 12.75 s of input before the commit for a match at the expected time too, as it does for a late match, and the gap's maximum covered that lag. The early copy then had a true gap.

| effect | evidence, all simulated |
| --- | --- |
| Ordinary takeovers reported a gap of 0 to 12.4 s with nothing missing. It took only a publisher that had restarted within 13 s, on a feed that never loops. | `KnownIssueTest.TakeoverCanCostASegment` broke `deadline` for all 21 viewers. |
| An exact gap after two takeovers became 11.0 to 23.7 s. | `ViewerThatIsCutOffAcrossTwoTakeoversReportsAllThatItMissed` |
| The loop itself got worse. The returning primary used to add the omitted iteration. It now lost 10 s, with a report. | `TakeoverFromAnEarlyCopyOfALoopCompletesTheEncodersExactBytes` |
| Scenarios with a needless gap or a wide bound rose from 3 to 6. | Seeds 1100001 to 1100300 of `copies` |

The copy that is whole iterations late still repeated them, because only an omission of 12 s avoids that. The change was reverted: it makes gaps common and wide on sound feeds, to report an omission that needs a loop, an
undeclared lag of whole iterations and a takeover within its first iteration. `--feed-delay-ms` avoids it.

**Fix for the early copy.** The attempt had to decide at the takeover, when a sound feed looks the same. The decision can wait: a loop that lacks whole iterations has the same bytes wherever they are taken out.
A successor that continues a run with under 12.75 s of input and no known lag now remembers that. If one of its own segments repeats a segment from before the takeover within 12.75 s, it signs a gap from 0 to 12.75 s, and stays in the run.
A feed that does not loop never gets that gap, and the returning primary still adds the omitted iteration.

**Cost.** A punctual standby that has just started on a loop's first iteration reports that gap too, and loses nothing. Seeds 3000001 to 3001000 of `continuity` and `copies` have no new wide bound or needless gap; the checker permits this one.

**What remains.** A loop that ends before the successor has published a repetition never shows. A copy that is whole iterations late has repeated media before the loop shows, and only an omission of 12 s at every early takeover would avoid that.

**Tests.** `SuccessionTest.TakeoverInTheFirstIterationOfALoopReportsAGapOnceTheLoopRepeats`, `TakeoverByANewStandbyReportsNoGapOnAFeedThatDoesNotLoop` and
`KnownIssueLateCopyOfALoopEqualsAPunctualOneUntilEitherPublisherHasSeenItRepeat`.
