# A successor omitted iterations of a looped file

Found by an independent test of the takeover fixes: `successor_drops_iterations_of_looped_file.py`.

**Symptom.** After an earlier stream without an end, a restarted publisher continued in a later iteration. Viewers got 10
of 25 s, with no skip.

**Cause.** The search passes over matches that follow too few segments, and did not count a segment that a match had
finished before the segmenter did. The search by position also accepted any iteration within 1 s of the stream's position.

**Fix.** Such segments count. A match by position must be within 20 ms; otherwise the search by timestamp decides.

**Second fix.** That left earlier media of a whole number of iterations, and the second change of publisher, for which the
epoch's length says nothing. Each commit now has the position of its input's first byte, which a live copy inherits. The
search starts there, at any size of the file, and the count of segments is gone.

**Cost.** A commit with a history has 8 bytes more, and one whose input did not begin the timeline now needs a history:
193 bytes instead of 161.

**No fix exists** if only a live feed has been published, and it began in a later iteration: the file then continues in the
earliest one that fits (`SuccessionTest.KnownIssueLoopedFileRepeatsAnIterationAfterALiveFeedThatJoinedLate`). A feed that is one
iteration later gives that publisher the same bytes at the same times, so no field that it could sign separates the two.
`LiveFeedsThatJoinDifferentIterationsGiveTheSameCommits` runs both. Viewers should get 14 s in one and 21 s in the other, and
the choice of a later iteration would lose 7 s without a report.

**Tests.** `SuccessionTest.LoopedFileOmitsNoIterationAfterAnEarlierStream`, `EarlierStreamOfExactlyOneIterationCostsNoIteration`
and `SecondSuccessorContinuesALoopedFileAfterAnEarlierStream`.
