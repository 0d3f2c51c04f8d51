# Play after a pause of over 4 s counted as a playback failure

Found by an independent test (`resume_after_pause_counts_as_decoder_failure`), mostly in Firefox. The player reloaded the element, and a second failure nearby jumped to the next keyframe. 0.4.0 has the bug too.

**Cause.** `LivePlayer` kept the start time of its stall timer through a pause. Unless the position had advanced by the first control step after `play`, the whole pause counted as a stall.

**Fix.** Each control step during a pause resets the timer.

**Cost.** None.

**Test.** `test_long_pause_is_no_playback_failure`.
