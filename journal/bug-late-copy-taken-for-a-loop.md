# A late copy was taken for the restart of a loop (partly open)

Found by an independent test of the fixes (`late_copy_with_reordered_frames_repeats_media`): viewers got 3 to 4 s twice.

**Cause.** [The start of an iteration](bug-looping-sender-discarded-as-a-copy.md) was any point at which a PTS went back by
over 1 s. At one frame per second, B-frames do that all the time.

**Fix.** `SpliceIndex` compares decoding timestamps (`FeedCopyTest.LateCopyWithReorderedFramesRepeatsNothing`).

**Open.** A copy that begins within 1.25 s of an encoder restart, after the first sender has stopped, still repeats media
(the script's `--encoder-restart`). The index covers 12 s, which need not include the previous iteration's start, so it
cannot tell that reset from a loop's. No fix was tried: requiring proof of a loop would discard the restart of any longer clip.
Expected failure: `FeedCopyTest.KnownIssueLateCopyThatStartsNearAnEncoderRestartRepeatsMedia`.
