# A recorder's old commit removed the start of the next stream

Found by an independent test of the clients. It was a regression of [the recorder's Reminder](restart-of-all-roles-repeats-a-file.md).

**Symptom.** A recorder stopped 8 s into a file of 20 s, which then ended. The seeders and the recorder restarted, and the file was published
again. Every viewer got only its last 12 s, without a report.

**Cause.** The recorder passed its last commit to the seeders, and nothing showed the publisher that this stream had ended since.

**Fix.** A publisher saves the number of an end once a seeder reports that commit, and after a restart ignores earlier commits unless a publisher is
ingesting. Saving it earlier would replay a file whose end no seeder has. [A recorder that has seen the end](recorder-forgets-a-reported-end.md) sends nothing.

**Remains.** A publisher with another state directory, or one that was down at the end, cannot know the end. The recorder itself measures its gap by the wall clock, 21.7 s for 12 s,
as for any file that starts over (`RecordingEndTest.KnownIssueMeasuresAGapBeforeAFileThatStartsOver`).

**Tests.** `SuccessionTest.RecorderThatMissedTheEndDoesNotShortenTheNextStream` and `KnownIssueRecorderShortensTheNextStreamOfAPublisherWithoutState`.
