# A gap in an audio stream was overstated

Found by an independent test of the clients: `gap_in_audio_stream_is_overstated.py`. One lost datagram was reported as 540 ms,
and 320 ms were missing. The fix for losses at low frame rates had caused it.

**Cause.** The last frame before a gap counted for only 100 ms, because the audio of a slow picture may follow it and be lost.

**Fix.** That limit applies only to video whose program has other streams. Any other frame counts for up to 1 s.

**Test.** `ProvenLossTest.GapInASingleStreamWithLongFramesExcludesThePlayedOne`.
