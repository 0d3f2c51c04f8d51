# The lead of a live pipe became permanent delay

Found by an independent test of the inputs: `pipe_startup_backlog_delay.py`, `pipe_remux_probe_delay.py`,
`pipe_timestamp_jump_delay.py`, `pipe_fast_encoder_clock_delay.py` and `pipe_restart_overstates_gap.py`.

**Symptom.** Viewers stayed 6 to 9 s behind the encoder. After a restart, the wait for seeders was reported as missing media.

**Cause.** The pacer blocked any writer that was 1 s ahead. A blocked encoder looks like `cat FILE`, so no lead was ever taken back.

**Fix.** A pipe is read ahead by up to 128 MiB. The backlog of a wait for seeders is dated back from the live edge. A writer
that keeps within 15% of real time for 3 s is live, and any other lead of it is released at 1.5 times real time. Dating that
back too was rejected: it would lose the first 2 s of every remuxed stream. A clock step of a writer that has needed no pacing
moves the origin.

**Cost.** `cat FILE |` takes up to 128 MiB more memory. An encoder that starts over 3 s before the seeders loses the excess, and
`publish` then exits with 1. A transcoder that runs at up to 1.15 times real time is not slowed down.

**Tests.** `PipePacingTest`.
