# mpv and ffplay kept the delay of an encoder stall

Found by an independent test of the clients (`mpv_keeps_delay_of_encoder_stall`). After an encoder had stalled for 6 s and caught up,
the documented commands stayed 10 s behind instead of 4, with no report.

**Cause.** mpv's cache and the kernel's growing receive buffer took the whole backlog, so `watch` saw no lag. It cannot tell such a
player from a client that records `/stream.ts`, for which a drop would be a loss.

**Fix.** The documented commands limit both buffers. Both players were back at 4.1 to 4.6 s, with four reported skips. The script has the
former commands, so it ran with the new ones. The limits are in bytes, so a slower stream can keep more delay.

**Test.** tests/e2e/test_player_commands.py, which takes the commands from the manual.
