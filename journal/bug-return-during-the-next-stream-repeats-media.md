# A publisher that returns after a further stream has begun can repeat the ended one (open)

Found by reading, and confirmed in the simulator. The publisher takes its input for another encoder's, and publishes it after the
newer stream. A file that had matched the ended stream is [not affected](bug-missed-end-repeats-a-file.md).

**A file whose publisher missed every commit** repeats all of its 12 s. The attempt accepted any segment of the ended timeline that the
search of the file located. It changed neither of two runs, with returns 5 and 9 s after the end. Once the seeders have evicted that
stream, no fix exists with today's commits: `PublisherReturnTest.CommitsOfTheNextStreamDoNotIdentifyTheEndedFile`.

**A live copy that is 9 s later**, as a paused `cat FILE |` would be, repeated 5 s. The attempt omitted the input up to the ended
stream's length, as for a file. Nothing repeated, but the standby still took over, and viewers reported 5.6 s that were not missing.
It would also discard the new media of a feed that had paused. Both attempts were reverted.

**Expected failures.** `PublisherReturnTest.KnownIssueFileRepeatsAfterAWhollyMissedStreamAndAnother` and
`KnownIssueLaterLiveCopyOfAnEndedStreamContinuesTheNext`.
