# A late copy was taken for the restart of a loop

Found by an independent test of the fixes (`late_copy_with_reordered_frames_repeats_media`): viewers got 3 to 4 s twice.

**Cause.** [The start of an iteration](looping-sender-discarded-as-a-copy.md) was any point at which a PTS went back by
over 1 s. At one frame per second, B-frames do that all the time.

**Fix.** `SpliceIndex` compares decoding timestamps (`FeedCopyTest.LateCopyWithReorderedFramesRepeatsNothing`).

**Second fix.** A copy that began within 1.25 s of an encoder restart still repeated media (the script's `--encoder-restart`:
14 of 71 audio packets, now 0 of 57). That tolerance now needs evidence of a loop: the feed's first two PES packets have
recurred. Otherwise the new sender must begin with the very PES packet of the reset. Requiring the evidence for that too would
discard the restart of any clip that the publisher has not yet seen twice.

**Cost.** A restart that lacks its first datagram, in a loop that has not yet recurred, continues at the next byte. A copy that
begins exactly at the reset, or near that of a known loop, has the bytes and times of a restart, and is played again.

**Tests.** `RestartedEncoderTest` and `LoopedFeedTest.RestartIsNoCopyAlthoughItLacksItsStart`.

**Open.** An independent test showed that cost on real processes (`loop_restart_without_first_datagram_is_discarded`): 4 s of the new
run, which viewers had just played, were discarded without a report. No fix can serve both cases, since
`RestartedEncoderTest.KnownIssueRepeatedClipThatLacksItsStartPassesForACopy` has the very datagrams of a late copy. The second fix
stays, because the alternative plays a live feed's media twice.
