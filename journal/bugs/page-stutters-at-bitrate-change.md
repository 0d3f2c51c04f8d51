# The page stuttered at each change of bitrate

Found by an independent test of the fixed outputs (`page_stutters_at_bitrate_change`). The fix for changes of resolution
had caused this.

**Cause.** It compared the whole sequence parameter set, which contains the bitrate.

**Fix.** It leaves out the VUI after the sample aspect ratio. The first fix did so only for H.264. HEVC is tested with x265's
output but in no browser, since Debian's Chromium lacks it.

**Test.** `BrowserFeedTest.ProfileLevelAndAspectRatioAreBreaksButTheRestOfTheVuiIsNot` and `PictureFormatTest`.
