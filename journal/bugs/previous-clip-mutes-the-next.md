# The last audio of a short clip muted the next one

Found by an independent test (`clients_short_clip_mutes_next_clip`): 8 s of silence after a clip of 8 s.

**Cause.** The page applied a break's new offset to all audio of that segment. Audio of the previous clip then lay seconds ahead, and the new audio was dropped as out of order.
The tester blamed the cut at a PAT. But audio that is muxed late follows any cut, so the segmenter cannot avoid it.

**Fix.** Each audio track keeps the previous offset while its frames continue the previous media. Those frames play before the break. The script measures no silence.

**Test.** tests/browser/media_timeline_test.js.

**A regression of this fix.** An independent test (`page_clip_without_audio_mutes_next_clip`) found 9.5 s of silence after a clip of 8 s without audio.
Any frame that the previous offset put after its track's last one passed for late audio of that clip. Now a track continues a clip only if it has had a frame in it,
and only within 0.5 s of the last. Proximity alone would not do: with the silent clip's offset, the new audio directly follows that of the clip before.
The second condition covers a clip whose audio ends early.
