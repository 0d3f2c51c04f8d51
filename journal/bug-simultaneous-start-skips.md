# Viewers skip when all roles start at once (open)

Found in `lab`, with 60 seeders and all viewers starting 12 s into `test_day_takeover`. Each row is one run.

| run | viewers | skipped | slowest start | longest delay of a process |
| --- | --- | --- | --- | --- |
| simulated, the first 24 s | 1,500 | 0 of 21,275 | 3.6 s | |
| real processes, 6 cores | 1,500 | 19 of 55,176 | 5.7 s | 325 ms |
| real processes, 4 cores | 700 | 7 of 21,322 | 5.6 s | 293 ms |
| real processes, 4 cores, the first 24 s | 1,500 | 13,846 of 15,122 | 667 never started | 906 ms |

In the second and third row, all skips are due within 6 s of the start, on good links as well as bad ones. No run broke a promise.

**Cause.** The same links skip nothing with unlimited CPU time, which points to the cores that all roles share while they start.
The individual viewers were not traced, so that is not proven.

**Fix.** None. **Test.** None: the simulator does not show it.
