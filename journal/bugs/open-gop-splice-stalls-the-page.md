# A splice into an open GOP stalled the page beyond the next keyframe

Found by an independent test (`fixpage_open_gop_splice_stalls_beyond_keyframe`). A change of the source 1.7 s or more before a keyframe stopped the picture for about 5 s, until 52 frames after that keyframe.

**Cause.** When the keyframe arrived, the page wrote the video again from a position in the pause. Writing stops before a keyframe with a lead-in, so the decoder got too few pictures to output the last one,
and the position never came near the keyframe, where the writer seeks. Only the timeout of 4 s ended that.

**Fix.** In a pause of over 1.5 s before such a keyframe, the element keeps only its audio track, as it does before the keyframe arrives. Draining the decoder instead would need audio beyond the keyframe, and was not tried.
In Chromium and Firefox, splices 1.7 and 2.7 s before the keyframe then continued 2 to 4 frames after it, in one run each.

**Open.** Firefox stalls in shorter pauses too: splices 0.6 and 0.8 s before the keyframe continued 22 and 16 frames after it, where Chromium lost none. A lower threshold would cost Chromium two changes of the element's tracks, so it was not tried.
Without audio, nothing can play in the pause: Chromium continued 19 frames late, and Firefox 54.

**Test.** tests/browser/live_player_test.js.
