# `load` reported skips and violations for intact streams

Found by an independent test of `load` (`load_reports_violations_for_delayed_input`): input that came 1.5 s late gave a
skip and two violations per viewer. Runs during an earlier fix showed a skip for a feed that began between keyframes.

**Cause.** A step in the deadlines was turned into missing media, for which the checker expects a skip report and a
keyframe. Media before the first keyframe counted although nobody can play it.

**Fix.** A pause is neither a skip nor a violation. It does stop the picture, so its time still counts against
`--max-skip-ratio`, with its own message. Media before the first played segment does not count if it is shorter than the
median keyframe interval. That is exact only for a fixed interval of at least a segment.

**Test.** `LoadCountTest.PauseWithinATimelineCounts` and `MediaBeforeTheFirstKeyframeDoesNotCount`.
