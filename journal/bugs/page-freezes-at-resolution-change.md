# Chromium froze for 6 s at a change of resolution

Found by an independent test of the clients (`browser_freezes_at_resolution_change`). All segments were `played`.

**Cause.** Only a change of tracks started a new transmuxer. Why Chromium stalls in the old one was not traced.

**Fix.** Another sequence parameter set at the start of a segment is a break too.

**Test.** `BrowserFeedTest.MarksAnotherSequenceParameterSetAsABreak`.
