# Takeovers that have no right answer

A wrong answer at a takeover may stay only if two histories give the publisher equal inputs, and no answer is right in both. "Right" includes the promises that a takeover on one feed goes unnoticed, and that intact media is played.
Each test compares the commits of both histories, which contain all that viewers know, and asserts what the answer costs in the second. Those without a suite are in `EqualHistoriesTest`.

| wrong answer | first history, and what it requires | second history, and what it requires | test |
| --- | --- | --- | --- |
| An iteration is repeated or omitted unreported. | A declared delay is right: no gap. | It is wrong by an iteration: a gap or an omission. | `KnownIssueDeclaredDelayThatIsWrongByAnIterationRepeatsOrOmitsIt` |
| Media repeats after a restart. | The UDP flow is unchanged: only the downtime is lost. | It is an iteration later: that is omitted too. | `KnownIssueFlowWhoseDelayGrowsByAnIterationRepeatsMedia` |
| A restart of a publisher or of all servers on a loop omits 12 s, which breaks `recovery`. The skips can be 12 s too long. | The path is unchanged: no omission. | It is 12 s later: 12 s are omitted, with no skip. | `KnownIssueRestartOnALoopOmitsAndReportsWhatOnlyALateCopyWouldRepeat` |
| An omitted iteration has a gap, but no skip. | A copy is 7 s late: no skip. | A loop of 7 s has not yet repeated: skips of 7 s. | `KnownIssueRestartInTheFirstIterationOfALoopReportsAGapWithoutSkips` |
| Pictures repeat. | A backup encoder is punctual: at most a keyframe interval is lost. | It is 3 s slower: 3 s are omitted. | `KnownIssueSlowerBackupEncoderRepeatsPictures` |
| A copy that is over 42 s late repeats. | A clip is sent again: it plays. | It is a copy: it is omitted. | `SuccessionTest.AmbiguitiesOfTheCheckerGiveTheSameCommits` |
| A file loses its start. | The stream was interrupted: it continues. | It had ended: the file begins again. | `SuccessionTest.KnownIssueWithoutAnyStateAnEndedAndAnInterruptedStreamGiveTheSameCommits` |
| `publish` exits with 3, although all was played. | Every viewer had time for a late segment: 0. | One had a shorter delay: 3. | `PublisherReturnTest.SameLateCommitIsPlayedOrSkippedDependingOnTheViewer` |
| `publish` exits with 1 after a split, although all was played. | The viewer reached the other side: 0. | It did not: 1. | `PublisherReturnTest.ViewerOnTheStandbysSideOfASplitSkipsWhatOnlyTheOtherSidePublished` |

Omitting and reporting every possible copy was tried for the sixth row, and [lost a whole clip](bugs/resent-clip-passed-for-a-very-late-copy.md).

## What the third row does not cover

Of the 43 scenarios that break `recovery` on seeds 3000001 to 3001000 of `continuity`, 22 have a loop, filler or a still picture on SRT without a declared delay, and a restart of all servers or seeders. In three others that were traced, the primary
started first after such a restart, although the standby had published last. The standby's flow would have given it a known lag. Letting it go first was not tried.

An SRT sender's address was not taken for a flow. That is the second row's assumption, and an SRT sender in a shell loop breaks it at every reconnection.
