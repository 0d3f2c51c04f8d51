# A standby on a later copy displaced one that had the next byte

Found by seed 995 of `SuccessionTest.RandomPublishersOfOneSourcePlayOrReportEachFrameOnce`. Two standbys took over within 20 ms, and the
one whose feed was 4.6 s later had the higher epoch. The stream paused for 3 s, and the other then reported a late segment.

**Cause.** Every copy of the feed had the short takeover delay, even one with nothing to publish yet. The seeders also report a new
epoch as idle until its first reply, and a steady feed replaces an idle publisher at once.

**Fix.** Until its input reaches the end of the stream, a copy waits 0.3 s longer, like another feed, and 0.55 s for an idle publisher.

**Cost.** No media is later, since the wait ends when the next byte arrives. Two copies that are both behind still race.

**Test.** `SuccessionTest.LaterCopyDoesNotDisplaceAStandbyThatHasTheNextByte`.
