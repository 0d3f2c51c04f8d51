# A publisher that first reached a seeder after the end repeated the stream

Found in the simulator. A standby started with its primary, but was cut off until the file had ended, and then published all of it again.
With a pipe, it published the last second again and exited with 1.

**Cause.** A stream counted as the publisher's own only if it had seen a commit before the end.

**Fix.** The heartbeats give the age of the last commit. A process that started before it compares its input with that stream.

**Cost.** A heartbeat's delay makes the commit seem younger, so the start must precede the end by 1 s. Seeders that have restarted
cannot date the commit, and the input is then the next stream.

**Tests.** `PublisherReturnTest.FirstContactAfterTheEndRepeatsNothing` and `FirstContactAfterTheEndPublishesAnotherFileOrALaterReplay`.
