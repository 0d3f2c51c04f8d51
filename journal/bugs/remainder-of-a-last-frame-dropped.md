# Viewers dropped a standby's first segment without a report

Found by an independent test of the clients. When the primary's feed stopped within the last frame before a keyframe, or before the audio
that followed it, every output lacked 3 to 15 kB that the standby had published.

**Cause.** The primary's last commit then has the whole segment's duration. The standby split its own segment there, and gave the
remainder 1 ms, but left the next segment's position unchanged. Viewers took the two segments at one position for copies.

**Fix.** A split moves the later segments by any duration that it adds, as it already did in an unfinished segment.

**Test.** `InputBufferTest.SplitInTheLastFrameLeavesConsecutivePositions`.
