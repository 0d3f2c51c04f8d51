# A stalled output delayed events and the exit, or got part of a segment

Found by an independent test of the outputs (`stalled_pipe_gets_partial_segment_at_sigterm`,
`skip_events_wait_for_a_stalled_reader`, `stalled_pipe_delays_the_last_events`, `sigterm_hangs_on_stalled_disk`). Events
waited for as long as a socket, a disk or a pipe at the end of the stream stalled. At SIGTERM a pipe got the start of a
skipped segment, and a disk blocked the event loop.

**Cause.** The outcome of the current segment depended on the return of its write, which had a time limit only for a
pipe in mid-stream.

**Fix.** After 3.5 s the outcome is decided without the write. A file's segment is skipped, and truncated away when the
write returns. A reader's segment is played if it has begun, and the rest goes into an enlarged kernel buffer, also at
the exit. A thread that a disk blocks is detached. One case has no fix: if the rest exceeds the kernel's limit for the
pipe or socket, and `watch` must exit before the reader continues, the reader has part of a segment. Written bytes
cannot be recalled, and no kernel buffer holds the whole segment. The exit status is then 1, and
`FileOutputTest.KnownIssueStalledSocketGetsPartOfASegmentAtExit` shows it.

Two ways around that were measured on a Unix socket. With 212,992 bytes, the default `net.core.wmem_max` of many kernels, it took 438,528 bytes
of a 500,000-byte segment, so beginning only segments that fit would play nothing at 4 Mbit/s. After a close with a zero `SO_LINGER`, the reader
still got those bytes and an ordinary end of file.

**Cost.** A disk that stalls for over 2.5 s now loses the three queued segments too, as reported skips.

**Test.** `FileOutputTest.CancellationLeavesTheReaderExactlyTheSegmentsThatItReturns`, which replaces a test that
expected the partial segment, `DecidesEveryOutcomeWhileASocketIsStalled` and
`NeitherEventsNorTheExitWaitForAStalledDisk`.
