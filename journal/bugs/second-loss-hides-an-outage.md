# A second fault hid an outage of plain UDP

Found by `InputPropertyTest` on seeds 10,000 to 15,999. Holes of 0.4 to 1.2 s were played.

**Cause.** The video's counter fitted after the outage by chance. A second fault came before the audio's next packet, and explained the
failure of every check that was still open.

**Fix.** A detected loss also marks each held run that follows a silence of over 100 ms and still awaits evidence.

**Cost.** On a bursty feed, a real loss can discard up to 420 ms more.

**Test.** `InputLossDetectorTest.SecondLossDoesNotHideAnUnconfirmedOutage`.

**What remains.** Of those 96,000 trials, 16 failed before and 10 after, none with RTP. All are of [the known kinds](input-loss-played.md).
Five lose a multiple of 16 video packets of HEVC or MPEG-2, whose picture headers are not compared. Three delay a datagram with the end of the stream's
first audio PES packet. Two follow an outage so closely that the other PIDs have no counter to continue.
