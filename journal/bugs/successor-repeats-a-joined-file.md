# A successor repeated a file of joined clips

Found by an independent test of the takeover fixes: `successor_repeats_concatenated_file.py`, and two of its leads.

**Symptom.** After an earlier stream without an end, a successor on a file with a timestamp discontinuity played 38 s again,
or stopped the stream for 15 s. After file A and file B, A resumed at 9 s, and its 4 s before that were never played.

**Cause.** The search by timestamp took one offset for the whole file. A match of any old commit ended a search, even if
another input had followed it. A file that counted as unrelated could still match old commits while it played. Each search
also opened the path again, which fails for a deleted file.

**Fix.** The search takes the offset from each segment that it reads, and ends only at the stream's newest media. In a looped
file, it passes over matches that follow fewer segments than the epoch has published. An unrelated file ignores older commits.
Every pass reads the descriptor that was opened at the start.

**Cost.** An unrelated file is read for 128 MiB, or up to the stream's position and timestamp, before it starts. Reading all of
it was rejected, because that would delay every large file after an unfinished stream. A that follows B plays from its start. A
looped file needed [further fixes](successor-omitted-iterations.md).

**Still open.** If only a live feed has been published, and it joined the file's media behind a discontinuity beyond those
limits, the file plays from its start (`FileFollowerTest.KnownIssue*`).
A search without the limits passed that test. But an unrelated file of 1.76 GB then [started](file-search-delayed-a-new-file.md)
after 9.3 s instead of 4.0 s (real processes, one run each, from the page cache), and that delay grows with the size. It would
follow every live feed, since those have no end marker, so it was reverted. The match may lie anywhere, so no bounded search finds it
in every file.

**Tests.** `SuccessionTest.FileWithATimestampDiscontinuityContinuesAfterAnEarlierStream`,
`LoopedFileContinuesInTheSameIterationAfterAnEarlierStream`, `FileThatAnotherHasReplacedPlaysFromItsStart`, and
`UnpacedInputTest.ReadsADeletedFileAgain`.

**Open.** A search without the limit passes `FileFollowerTest.KnownIssueLargeFileIsNotFoundIfALiveFeedJoinedItBehindALateDiscontinuity`. After any
unfinished stream, an unrelated file of 3.9 GB then published its first segment after 6.1 to 6.8 s instead of 2.0 to 2.1 s (real processes, from the
page cache, three runs each). That delay has no bound and affects plain use, so the attempt was reverted.
