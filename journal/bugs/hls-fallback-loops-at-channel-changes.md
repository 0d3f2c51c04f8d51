# Two changes of the AAC configuration made the HLS fallback loop or repeat pictures

Found by an independent test of the clients (`hls_fallback_loops_at_two_channel_changes`): up to 90 instances of hls.js in 4 s. It came with
the [restart at such a change](hls-fallback-fails-at-a-channel-change.md).

**Cause.** The new instance's audio began over 0.75 s into its first media segment. hls.js then loaded the previous one, whose configuration caused the next restart.

**Fix.** That instance starts where its buffer does. The tester's script now has one restart for each change, in Chromium and Firefox. The traces showed three more faults:

- A change just before the end of a media segment left the new instance without audio, and it stopped at the next one until the playlist checks
  restarted it. Other tracks at a keyframe now restart it at the end of its buffer, as at a discontinuity.
- An element that was still starting passed for one at the end of its buffer, which lost a media segment. A restart now waits at least 0.5 s.
- The check for a long delay could see the new instance at position 0, and restarted it again. It now waits for playback.

**Open.** The new instance omits the pictures before its first audio, up to 2 s. To keep them, the page would have to insert silence, which was not tried.
Expected failure: `test_hls_fallback_shows_the_pictures_just_before_a_change_of_the_channel_count`.

**Test.** `test_hls_fallback_restarts_in_order_at_changes_of_the_channel_count`. The last two faults are races, and have no test of their own.
