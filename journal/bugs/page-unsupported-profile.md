# A 4:2:2 stream gave Firefox no picture, and the page blamed the audio

Found by an independent test (`documented_command_with_422_source_does_not_play`).

**Cause.** The documented command kept the source's pixel format. The page tested only one profile of each codec, passed the type
`undefined` to the browser, and counted the resulting errors against the audio.

**Fix.** The command has `-pix_fmt yuv420p`. Frames whose format the browser lacks never enter the timeline, so the sound plays, and the
message names the profile.

**Test.** `test_page_names_a_video_profile_that_the_browser_lacks_and_plays_the_sound`.
