# A publisher that returns after a further stream has begun can repeat the ended one

Found by reading, and confirmed in the simulator. The publisher takes its input for another encoder's, and publishes it after the
newer stream. A file that had matched the ended stream is [not affected](missed-end-repeats-a-file.md).

**A file whose publisher missed every commit** repeats all of its 12 s. The attempt accepted any segment of the ended timeline that the
search of the file located. It changed neither of two runs, with returns 5 and 9 s after the end. Once the seeders have evicted that
stream, no fix exists with today's commits: `PublisherReturnTest.CommitsOfTheNextStreamDoNotIdentifyTheEndedFile`.

**A live copy that is 9 s later**, as a paused `cat FILE |` would be, repeated 5 s. The attempt omitted the input up to the ended
stream's length, as for a file. Nothing repeated, but the standby still took over, and viewers reported 5.6 s that were not missing.
It would also discard the new media of a feed that had paused. Both attempts were reverted.

**Fix.** The first attempt failed because the search of a file ignores all commits before one that it has not found. `MissedStreamTracker`
names the timeline whose end the publisher has missed, and the locator keeps searching for its commits. While the input keeps matching them,
the publisher neither offers itself nor takes over, and it never resumes before the last match. Digests decide, so new media is kept.

A random search found that a file which was longer than the ended stream repeated up to 6 s, even on the old timeline. Reading the file again
had made its own commits seem recent. Their signed times now decide that.

**Cost.** Such a publisher waits 1 s for the mirror before it publishes, and reads a wholly missed file in real time before it exits.

**Tests.** `PublisherReturnTest.WhollyMissedFileIsNotRepeatedWhileTheSeedersHaveIt`, `LaterLiveCopyAddsOnlyWhatTheEndedStreamLacks` and
`LongerFileAddsOnlyWhatTheEndedStreamLacks`.

**Pools of over 128 seeders** still repeated media. The commits come from the mirror, which was off there because registrations need
the processor. It now runs for 3 s after the publisher has learned of a missed stream, unless it has resumed. The cost was not measured.
Tests: `LaterLiveCopyRepeatsNoMediaInALargePool` and `WhollyMissedFileIsNotRepeatedInALargePool`.

**Open.** The mirror lacks the commits after 30 s (`KnownIssueFileRepeatsAfterAWhollyMissedStreamAndAnother`).
