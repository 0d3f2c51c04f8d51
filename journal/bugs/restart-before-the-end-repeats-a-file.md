# A restart just before the end of a stream repeated the file

Found by an independent test of the core (`restart_just_before_end_repeats_file`).

**Cause.** A publisher without `--standby` reads nothing in its first second. An end marker in that time preceded its input,
which therefore counted as the next stream.

**Fix.** A file is searched for a stream that was still running when the publisher had three seeders. One seeder's commit
does not suffice, because one that lags would suppress an intended replay. A search of random stream ends in the simulator showed the
same fault for the last second of a pipe, which is now compared with such a stream like any other live feed.

**Cost.** Another file that starts in that second is searched first, which takes up to a few seconds if it is large. The restarted
publisher may begin an epoch in which it publishes nothing.

**Tests.** `SuccessionTest.PublisherThatStartsJustBeforeTheEndPublishesOnlyAnotherFile` and `PipeThatStartsJustBeforeTheEndRepeatsNothing`.
