# A file repeated what a live feed of the same bytes had published

Recorded as a limit, and shown on real processes by an independent test (`file_after_live_feed_repeats_media`): 9 or 10 segments repeated.

**Cause.** A file was compared only with the commits of files. The search of a file for a live segment had been removed, because it was slow on large files and ambiguous on loops.

**Fix.** The offsets of a live stream's first run count from its first byte, so they are the file's if the feed was sent from the start of that file. One seek and one digest decide, as for a file's run. The gap stays unknown, because
the feed may have been a later iteration of a loop.

**Second fix.** A live stream that joined the feed later, or has had a gap, is at an unknown offset. Before a file breaks a live run, its publisher now bisects it for the newest commit's timestamp, with the seeks that it already had.
A digest that matches at a commit's timestamp gives the displacement of the whole run. Without one, the file returns to where it would have continued.

The first version asked the reader for one segment at a time, which a reader that works in batches did at real time, so the search met its timeout. A probe now asks for 2 s.

Plain halving took 1.5 to 1.7 s in a file of 650 MB. Placing three of four probes by the bitrate takes 0.4 to 0.5 s (real processes, one run each, on a busy machine).

**Cost.** A fallback file with other content takes over that much later, once for each live run. An independent test on real processes measured skips of 1.1 to 1.9 s, against 0.3 to 0.8 s before
(`KnownIssueFallbackFileTakesOverLateFromALiveFeed`). A search while the standby waits has not been tried.

A lead of an independent test, a skip of 10 s for 2 s after a live feed, its file and the live feed again, no longer shows: that run on real processes reports 2 s.

**Not fixed.** A bisection can miss the commit in a file whose timestamps jump backward. A scan of the whole file was removed earlier, because it stopped the stream for as long as it took to read.

**Tests.** `SuccessionTest.FileContinuesALiveFeedThatBeganWithItsFirstByte`, `FileContinuesALiveFeedAtAnyOffset`, `OtherFileWithTheTimestampsOfALiveFeedPlaysFromItsStart` and
`KnownIssueFileWhoseTimestampsJumpRepeatsALiveFeedThatWasJoinedLater`.
