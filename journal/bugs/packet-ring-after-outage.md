# A packet ring exceeded the cap after a link outage

Found by an independent test of the pool (`packet_ring_exceeds_cap_after_link_outage`), at up to 1.3 times the cap.

**Cause.** Frames that the kernel had refused stayed in the ring, and left together later.

**Fix.** Each flush takes back the slots that the kernel has not taken, so they are lost as on a socket.

**Test.** `test_frames_that_the_device_refused_are_not_sent_later`.
