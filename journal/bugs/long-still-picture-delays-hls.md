# A long still picture started HLS players 20 s behind

Found by an independent test of the fixes (`long_still_picture_delays_hls_players`).

**Cause.** The playlist [reached back for the keyframe](join-during-still-picture.md) before the still picture, also once
that was too old to be listed.

**Fix.** The longer list is used only if it begins with that keyframe.

**Test.** `StreamHubTest.PlaylistHasItsUsualLengthOnceTheKeyframeBeforeAStillPictureIsTooOld`.
