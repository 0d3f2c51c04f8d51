# The first memory fix made an upgrade end admitted streams

Found by an independent test (`upgrade_ends_admitted_streams`), before the release.

**Symptom.** Seeders with 256 MiB and eight threads carried six streams in under 40% of their memory. After a rolling upgrade from 0.4.0, two publishers had exited.

**Cause.** The [fix](seeder-exceeds-memory.md) subtracted each thread's zero-copy arena from the limit for the windows, as 10 MiB and 4 s of the streams. It was tried with up to four
threads and one stream. With eight, the limit was below the earlier 50% at any size, also because the model omitted the arena's own cap.

**Fix.** The priority was wrong: an arena only saves CPU time. The windows keep three quarters, and the arenas are sized to the rest, or not used if they do not fit.

**Cost.** A seeder with under 80 MiB plus 56 MiB for each thread sends with copies, and warns. Up to 80 MiB plus 280 MiB for each thread, its arenas are smaller.

**Tests.** `MemoryLimitTest.ZeroCopyArenasTakeOnlyTheQuarterThatTheWindowsLeave`.
