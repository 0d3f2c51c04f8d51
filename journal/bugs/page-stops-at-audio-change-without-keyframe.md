# The page stopped at an audio change long after a keyframe

Found by an independent test of the fixes (`page_stops_at_audio_change_without_keyframe`). From stereo to mono, 17.5 s after a
keyframe, both browsers stopped for 12 s. The fix in page-fails-at-audio-format-change.md had introduced this.

**Cause.** The page stopped feeding its decoder at every change, but keeps a keyframe for a new one for only 16 segments.

**Fix.** The old decoder continues until a new one can start. That needs parameter sets, because after 20 s without a keyframe
the publisher flags every segment as one.

**Not kept.** Waiting for the flag alone only moved the stop by 3 s. Keeping 32 segments passed the script, with 1.0 s of
"Buffering" in Firefox, but doubles the memory, and those flags empty the list anyway.

**A change to 5.1** still stopped Chromium for 12.8 s, and Firefox for 3 s. mpegts.js holds back the last audio frame, and passes it on
under the new configuration. The page now discards that frame and has the configuration read again, through private fields of the pinned
version. With the change at 17.5 s or 23.5 s, both browsers then stayed "Live", but for 0.2 s in one of four runs.

**Test.** `test_page_plays_through_an_audio_format_change_between_keyframes` at 17.5 s.
