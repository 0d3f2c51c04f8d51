# A pipe that started before the seeders lost its start with status 0

Found by an independent test on real processes (`fixcore_pipe_before_seeders_loses_start_with_status_0`), and also in 0.4.0. The seeders of a new stream started 7 s after `ffmpeg -re`. Of 12 s, 6 were never published, and `publish` exited with 0.

**Cause.** The input counts from its first keyframe, which the publisher looked up once, when it resumed the stream. Without a predecessor that happens on the first bytes, when the open segment has no flags yet.
The input then counted from the first segment that was not overdue.

**Fix.** The publisher repeats that lookup for each overdue segment of a pipe. The media is still lost, because a live input keeps its deadlines, but the status is 1 and the error states the missing size.

**Rejected.** Counting from offset 0 would fail every pipe that joins a feed between two keyframes.

**Test.** `SuccessionTest.LostStartOfAPipeThatPrecedesTheSeedersIsAnError`.
