# A viewer that missed two ends did not report the rest of its stream

Found by an independent test of the core under random faults.

**Symptom.** A viewer was cut off for 24 s, in which its stream and a short one ended and a third began. It reported the length of
the second stream, and nothing for the last 8.6 s of its own.

**Cause.** A commit's history had only the latest end.

**Fix.** It now also has the total length of the streams before that one, so the difference between two commits gives all
media in between, for any number of ends. Streams that the viewer has wholly missed before the latest count as one.

**What failed.** Two more 64-bit fields, one of which identified the sequence of streams, made a commit 16 bytes longer. A full
Welcome has 2 bytes left, and the padding of each Hello grew. The four durations of a history now have 48 bits each, so the size
is unchanged. That limits a position in a history to 4.4 years. Without the identifier, an independent test made a recorder understate
its gap by 7.4 s across a restart of the seeders. Each sequence's total now starts at a hash of its first timeline, so two sequences
pass for one in about 0.1% of such cases.

It also found that the announced first segment of a missed stream was reported twice
(`TwoStreamTest.ReportsTheAnnouncedStartOfAMissedStreamOnce`).

**Open.** Across such a restart, nothing tells a running viewer the length of its stream
(`TwoStreamTest.KnownIssueRestOfAStreamIsNotReportedAfterARestartAndAnotherEnd`). The commits after the restart are identical, signatures
included, whether that stream had 4 or 12 s (`PublisherReturnTest.CommitsAfterARestartOfAllSeedersDoNotDependOnTheEarlierStreamsLength`).
An attempt ignored an end whose history does not lead back to the viewer's stream, and measured the gap by the ingest times. That covers the
rest, but counts the idle time between the streams as media, and discards the end at which a recorder exits. It was reverted.

**Tests.** `TwoStreamTest.ReportsTheRestOfItsStreamAndTheStreamsThatItMissed`, `ReportsTwoStreamsThatItMissedAfterAnEnd` and
`StreamHistoryTest.MeasuresAnyNumberOfEndedStreams`.
