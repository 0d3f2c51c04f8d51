# A successor omitted iterations of a looped file

Found by an independent test of the takeover fixes: `successor_drops_iterations_of_looped_file.py`.

**Symptom.** After an earlier stream without an end, a restarted publisher continued in a later iteration. Viewers got 10
of 25 s, with no skip.

**Cause.** The search passes over matches that follow too few segments, and did not count a segment that a match had
finished before the segmenter did. The search by position also accepted any iteration within 1 s of the stream's position.

**Fix.** Such segments count. A match by position must be within 20 ms; otherwise the search by timestamp decides.

**Still open.** Earlier media that lasts a whole number of iterations to within 20 ms, and the second change of publisher.
Both need the position in the file in each commit, which is a change of the wire format.

**Tests.** `SuccessionTest.LoopedFileOmitsNoIterationAfterAnEarlierStream`, and the expected failures
`KnownIssueEarlierStreamOfExactlyOneIterationCostsAnIteration` and `KnownIssueSecondSuccessorRepeatsALoopedFileAfterAnEarlierStream`.
