# A pipe that its reader had enlarged got part of a segment

Found by an independent test of the clients (`enlarged_pipe_gets_partial_segment`). A stalled pipe of 1 MiB ended within a segment
that was reported as played.

**Cause.** A write began whenever the pipe had any room, and relied on enlarging it. Without privileges, 1 MiB is the limit.

**Fix.** A pipe that holds more than the default size is writable only if the whole segment fits.

A second test (`watch_outlives_paused_player`) found that this first rule also held for a pipe without a reader, so `watch` never
noticed that a paused player had been closed. It now applies only while there is a reader.

**Tests.** `ReaderTargetTest`.
