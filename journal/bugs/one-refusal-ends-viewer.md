# One stale address ended viewers in a short outage

**Found by** an independent test of the pool: `stale_bootstrap_seeder_ends_viewers`. Viewers exited with "wrong token".

**Cause.** Any refusal was final after 1.5 s without another answer.

**Fix.** `RefusalMonitor` counts addresses, with the quorums of docs/architecture.md. Below them the viewer logs the refusal and
retries. /health and the log also name the reason for which nothing plays.

**Cost.** With a wrong token and half of its bootstrap seeders down, `watch` logs the refusal every 30 s instead of exiting.

**Tests.** `RefusalMonitorTest`.
