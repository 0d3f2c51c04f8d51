# The first packets of a new, faster RTP path repaired no loss

Found by reading the code, and confirmed by a unit test: a packet that only the new path had delivered was a gap.

**Cause.** A copy that is ahead looks like another stream until the slower path reaches its first packet. The merge then
kept its address and dropped its packets.

**Fix.** The merge also takes the packets. They all still wait in the copy's receiver, which holds a new stream for
600 ms, longer than two paths may be apart.

**Test.** `RtpRecoveryTest.NewFasterPathRepairsLossesFromItsFirstPacket`.
