# The documented RTMP receiver refused an encoder that had lost power

Found by an independent test of the clients (`rtmp_receiver_hangs_after_encoder_power_loss.py`). After an encoder
vanished without closing its connection, all 300 new attempts were refused.

**Cause.** ffmpeg stops listening after one connection, and has no read timeout by default.

**Fix.** The command has `-rw_timeout 5000000`.

**Cost.** An encoder that sends nothing for 5 s must connect again.

**Test.** `tests/e2e/test_rtmp_receiver.py`, which reads the command from the page.
