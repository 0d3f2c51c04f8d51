# The next stream began with the end of the previous one

Found by an independent test (`next_stream_repeats_end_of_previous`). Nine frames played twice. A manual test also found that -10 s after
"Ended" showed a still picture.

**Cause.** A new MediaSource started at the live position, which precedes the break while the next stream's first segment is not yet due. An
element pauses at its end, and the page took that for the fan's pause.

**Fix.** Playback never resumes before the position that it has reached. A seek from the end starts the element.

**Test.** `test_replay_runs_after_the_end_and_the_next_stream_repeats_nothing`.
