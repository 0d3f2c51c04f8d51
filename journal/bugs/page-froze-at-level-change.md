# The page froze at a change of the H.264 level

Found by an independent test of the fixed outputs: `page_freezes_at_level_change.py`.

**Symptom.** Another level, profile or sample aspect ratio froze Chromium's picture for 6 s.

**Cause.** mpegts.js passes on a new configuration for each of these, but the fix for changes of bitrate ignored them.

**Fix.** The sequence parameter set is compared up to and including the sample aspect ratio.

**Cost.** A change of bitrate that also changes the level restarts the decoder.

**Test.** `BrowserFeedTest.ProfileLevelAndAspectRatioAreBreaksButTheRestOfTheVuiIsNot`.
