# Behind an RTMP relay, players had no picture

Found by an independent test (`rtmp_relay_leaves_players_without_picture`). nginx-rtmp sends audio at once and video from the next keyframe. The audio went on air on PID 0x100, the relay was disconnected when its video began, and on the next connection that PID was H.264.

**Cause.** libavformat numbers the PIDs by the tracks that it has found, fixes them in its header, and gives every PMT version 0.

**Fix.** The video always has 0x100 and the audio 0x101. A late track is added to the PMT, whose version follows from its content.

**Cost.** An audio-only stream has PID 0x101 instead of 0x100.

**Test.** `KeepsEachPidAndChangesThePmtVersionWhenATrackBeginsLate`, and `tests/e2e/test_rtmp_senders.py`.
