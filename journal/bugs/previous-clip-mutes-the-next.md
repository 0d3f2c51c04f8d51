# The last audio of a short clip muted the next one

Found by an independent test (`clients_short_clip_mutes_next_clip`): 8 s of silence after a clip of 8 s.

**Cause.** The page applied a break's new offset to all audio of that segment. Audio of the previous clip then lay seconds ahead, and the new audio was dropped as out of order.
The tester blamed the cut at a PAT. But audio that is muxed late follows any cut, so the segmenter cannot avoid it.

**Fix.** Each audio track keeps the previous offset while its frames continue the previous media. Those frames play before the break. The script measures no silence.

**Test.** tests/browser/media_timeline_test.js.
