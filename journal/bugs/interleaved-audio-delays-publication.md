# Evenly interleaved audio delayed the publication of plain UDP

Found by an independent test of the fixes (`interleaved_audio_delays_udp_publication`). Publication took up to 1,283 ms, and
a viewer with a 1,200 ms delay had 5 to 11 skips in 23 events.

**Cause.** [Any pause of over 50 ms](gap-follows-the-hole.md) within a PES packet made a cut wait for that packet's end.
At 24 kbit/s, intact audio packets are 60 ms apart.

**Fix.** The wait serves a loss of 16 packets, so the pause must also be half as long as the PID's previous 16 packets took.

**Cost.** The gap follows the hole if the 16 packets were sent at over twice the previous rate.

**Test.** `IntactInputTest.SegmentDoesNotWaitForTheEndOfAnEvenlyInterleavedPesPacket`.
