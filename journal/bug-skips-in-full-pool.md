# Steady skips after a crowd joined a full pool

Open, and not traced. In one of two runs of check_alerts.py, `BraidcastViewersSkipping` fired for the stream `full`, which failed the
check. There, 60 viewers join 30 at once on six seeders of 40 Mbit/s. The 27 that started skipped 68 segments and played 1,895, at a
steady 0.9 skips a second until they were stopped. The first 30 skipped none.

That rate suggests one viewer that was admitted with too little rate and kept skipping instead of waiting. No report by viewer was
read. Only check_alerts.py shows it, and it has no exemption there.

The same pool and audience did not show it in 40 seeds of the simulator: viewers that never started accounted for all skips of the crowd.
