# The page stuttered at each change of bitrate

Found by an independent test of the fixed outputs (`page_stutters_at_bitrate_change`). The fix for changes of resolution
had caused this.

**Cause.** It compared the whole sequence parameter set, which contains the bitrate.

**Fix.** For H.264 it leaves out the VUI after the sample aspect ratio.

**Test.** `BrowserFeedTest.ProfileLevelAndAspectRatioAreBreaksButTheRestOfTheVuiIsNot`.
