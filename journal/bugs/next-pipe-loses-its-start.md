# The next program's pipe lost its first keyframe interval

Found by an independent test of the takeover fixes (`next_pipe_loses_first_keyframe_interval`). Its publisher started during the previous
stream, and its timestamps continued that stream's. Ten seconds were neither published nor reported. The same clip on that pipe was dropped whole.

**Cause.** [The fix for a restart before the end](restart-before-the-end-repeats-a-file.md) compared every pipe with a stream that its
process had seen, and timestamps that overlapped by a frame moved the start to the next keyframe.

**Fix.** Only a pipe that has data within 300 ms of the first read counts as older than that read. After an end, timestamps without
matching bytes never discard a keyframe.

**Cost.** A copy that begins at the keyframe of a stream's last segment, and lacks its tables, can repeat that segment.

**Tests.** `PublisherReturnTest.PipeThatIsEmptyUntilTheEndIsTheNextStream` and `NextPipeWithOverlappingTimestampsKeepsItsFirstKeyframe`.
