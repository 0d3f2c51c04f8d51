# The WebSocket benchmark measured its own link emulator

**Found** in the final runs of [the WebSocket fixes](websocket-viewer-misjudges-its-connections.md): with 80 viewers, the case `match` of `bench/websocket_links.py` skipped 32 to 80%, and with 30 viewers nothing.

**Cause.** One thread emulated all links. Its writes to the TUN device also run the receiver's TCP, so 80 viewers took 86, 93 and 96% of a core in three samples. The devices dropped nothing. A thread that falls behind is a queue
that all viewers share, and their copies then add to its work. The machine's speed decided whether 80 viewers crossed that limit.

**Fix.** Each 16 addresses have an emulator of their own, through source routing. The result has the busiest one's CPU load, and the benchmark refuses a run in which that exceeds 70%. `bench/fanout` already had one emulator for each client core.

All figures are from real processes and the kernel's TCP, on nine cores of a busy machine, while two of ten seeders are killed and two paused.

| emulators | viewers, duration | 0.4.0 | 10a39a90 | busiest emulator |
| --- | --- | --- | --- | --- |
| One | 120, 40 s | 3,305 of 4,272 | 3,380 of 4,278 | not measured |
| Eight | 120, 40 s | not run | 0 of 4,354 | 21% |
| Six, seeds 11 to 13, alternating | 80, 110 s | 92, 107 and 84 of about 8,500 | 0, 0 and 0 of about 8,500 | 17 to 23% |

No skip in 25,521 segments shows a ratio below 1.2e-4, which is just short of showing the target of 1e-4. The 0.38% of 0.4.0 is from `bench/compare_seeders.py`, where one seeder is near its CPU limit and none fails.

The case `10%` with 36 viewers skipped 6 of 4,847 in 140 s, with the busiest of three emulators at 25%. One emulator would need about 56%, so a slower machine may explain its one run with 960 skips. That is not shown.

**What it shows of the product.** The saturated emulator still took 0.96 wire bytes per media byte, or 83% of the demand, and only 21% of the segments played. So WebSocket viewers behind one overloaded queue play far less than it carries,
in 0.4.0 too. That is now part of the known issue of WebSocket. No fix was attempted.
