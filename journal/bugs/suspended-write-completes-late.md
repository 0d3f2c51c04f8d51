# A suspended `watch` completed its write after the deadline

Found by [the check of the promises](../promise-check.md), where a player got the end of a segment 12.3 s late.
With SIGSTOP for 5 s during a write to a pipe, the player had 65,536 of 455,900 bytes at the deadline, and the segment was
reported as played.

**Cause.** A segment took many writes, and the deadline is checked only before the first. The writer could also begin a queued
segment after a suspension, before the event loop dropped it.

**Fix.** The pipe is enlarged first, and gets the segment in one write, which no signal interrupts. It shrinks again as the player
reads, so a player's lag counts as before. The writer begins no segment that has waited for over 3.5 s.

**Cost.** Up to 1 MiB of kernel memory, and a `played` event can be written 20 ms later.

**Still open.** Sockets, and segments of over 960 KiB in a pipe, still take several writes: [their buffers](stalled-output.md) cannot hold a
segment, and abandoning it would leave the player a part. No process can exclude a suspension between its last check and the write.

**Tests.** `FileOutputTest.BeginsNoSegmentThatIsOlderThanTheMaxLag` and
`test_viewer_that_is_suspended_during_a_write_plays_nothing_after_its_deadline`, whose socket case is an expected failure.
