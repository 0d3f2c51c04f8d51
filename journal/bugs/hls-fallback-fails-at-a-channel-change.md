# A change between stereo and 5.1 AAC was a decode error in the HLS fallback

Found by an independent test of the clients (`hls_fallback_fails_at_change_of_audio_channels`). Each change cost 2 to 4 s.

**Cause.** hls.js decodes a whole media segment with one AAC configuration.

**Fix.** Each instance of hls.js gets only the PES packets of one configuration. A new one starts at the next media segment that begins with a keyframe.

**Cost.** The sound between the change and that start is lost.

**Test.** `test_hls_fallback_plays_through_a_change_of_the_channel_count`.
