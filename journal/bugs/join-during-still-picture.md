# A viewer that joined during a still picture got video without its references

Found by an independent test of the inputs (`join_during_still_picture_lacks_keyframe`): 50 P pictures, with no report.

**Cause.** While the video pauses, the audio sets the boundaries, and every segment is an entry point. The publisher
cannot know whether the video will return, or with which kind of picture.

**Fix.** The commits of those segments have a new flag. A viewer that started or resumed at one skips the returning
video up to a keyframe, as `no_keyframe`. To refuse such entry points for some seconds would only have moved the fault to
longer pauses.

**Cost.** That viewer also loses the audio of the skipped segments. The queue of an HTTP player or page that
connects to a running viewer during the pause applies the same rule.

HLS players share a playlist with those that need these pictures, so it cannot omit them. A viewer's own playlist keeps the
keyframe before the pause instead, as for a long group of pictures, and a player that starts then is up to 20 s behind.
The fault remains after 20 s, and on a CDN, where origins that started at different times must list the same segments.

**Not kept.** A shared media segment can only omit those pictures, or repeat their references. Both were prototyped on a clip of 450 frames with a
still picture of 32 s, and decoded with ffmpeg. Each harms the players that were watching, and today's late player shows no wrong picture.

| where the video returns | player from the start | player from the still picture |
| --- | --- | --- |
| the source's bytes | all frames once | discards 50 pictures, and starts at the keyframe |
| omit the pictures before the keyframe | loses 50 frames | the same frames |
| repeat the last group of pictures | gets 75 frames twice | all frames |

RFC 8216, Section 3, allows for such a media segment: a player may discard the frames before the first IDR picture. The fan's page does, since its demultiplexer
starts at a keyframe. A playlist for each player would need state that a CDN cannot share, and would omit only pictures that these players discard anyway.

**Tests.** `StreamHubTest.PlayerThatConnectsDuringAStillPictureGetsVideoFromAKeyframe`,
`HlsPlayerStartsAtTheKeyframeBeforeAStillPicture`, `KnownIssueHlsPlayerThatStartsLateInAStillPictureGetsPicturesWithoutReferences`,
`KeyframeGateTest`, `InputFaultTest.CutsByAudioOnlyWhileTheVideoHasStopped`.
