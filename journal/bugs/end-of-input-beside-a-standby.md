# Beside a standby, a stream ended too early, too late or never

Found by an independent test of the standby: `two_standbys_let_stream_end_early.py`,
`lagging_standby_loses_last_segment.py` and `udp_standby_prevents_end_of_pipe_stream.py`.

**Symptom.** Viewers exited in mid-stream beside two standbys, lost the last segment beside a lagging one, and never exited
beside one on UDP.

**Cause.** The active publisher required a majority for one standby, although each seeder names only one. It held the last
segment together with the end marker. And it handed over to any standby with recent input, whether or not that had more.

**Fix.** Reports of all standbys add up. The last segment waits at most 0.55 s, and the marker then follows in an empty segment.
(Never waiting gave every stream with a standby an empty segment.)
The successor is named with `kEndOfInputFlag`, and accepts only once its input continues beyond the newest commit. Without
seeders nothing is decided, since an outage would otherwise look like the absence of a standby. A standby whose finite input
has ended takes over from an idle publisher to mark the end.

**Cost.** Beside a standby, the end marker is later by that standby's lag, and by 1 s more if it has a network input.

**Tests.** `SuccessionTest.SeedersThatNameDifferentStandbysDoNotEndTheStream`, `PipeThatEndsDuringAnOutageDoesNotEndTheStream`
and `StreamEndsWholeBesideAnyCopyThatStopsAtTheSameByte`.
