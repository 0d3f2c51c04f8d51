# The pages said "Poor connection" after an encoder stall

Found by an independent test of the clients (`encoder_stall_shows_poor_connection`), in 7 of 18 stalls of 3 to 5 s.

**Cause.** The publisher's timeouts publish the rest of the input during a stall. The commits therefore had no long pause, and the tracker
concluded from the pause of the playback that segments were missing.

**Fix.** A viewer that has been playing blames the connection or the live delay only after a skip.

**Test.** `StreamStatusTest.DoesNotBlameTheConnectionForAnEncoderStall`.
