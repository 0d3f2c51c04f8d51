# A file repeated what a live feed of the same bytes had published

Recorded as a limit, and shown on real processes by an independent test (`file_after_live_feed_repeats_media`): 9 or 10 segments repeated.

**Cause.** A file was compared only with the commits of files. The search of a file for a live segment had been removed, because it was slow on large files and ambiguous on loops.

**Fix.** The offsets of a live stream's first run count from its first byte, so they are the file's if the feed was sent from the start of that file. One seek and one digest decide, as for a file's run. The gap stays unknown, because
the feed may have been a later iteration of a loop.

**A second fix, undone.** A live stream that joined the feed later, or has had a gap, is at an unknown offset. In 52d14dd6, a publisher bisected its file for the newest commit's timestamp before it broke a live run.
A digest that matched at a commit's timestamp gave the displacement of the whole run. Without one, the file returned to where it would have continued.

The first version asked the reader for one segment at a time, which a reader that works in batches did at real time, so the search met its timeout. A probe then asked for 2 s.
Plain halving took 1.5 to 1.7 s in a file of 650 MB. Placing three of four probes by the bitrate (d02bd0e8) took 0.4 to 0.5 s (real processes, one run each, on a busy machine).

An independent test on real processes then found faults that were worse than the repeat, which viewers at least report as a gap:

| Script | With the search | Before it |
|---|---|---|
| `publish_long_file_search_stalls_takeover` | With a 90-minute file of other content, viewers lost 5.3 s. With the same content, the search timed out in 4 of 13 runs, and the file repeated anyway. | 1.5 s lost; the same content always repeats |
| `publish_slate_file_takeover_is_late` | 1,113 to 1,150 ms skipped (3 runs) | 400 ms (2 runs) |
| `publish_recording_after_live_stream_is_not_published` | The replay of a partial recording published nothing and exited with 0 (5 of 5). | It is published whole (4 of 4). |
| `publish_slide_show_file_repeats_live_feed` | At 0.5 pictures a second, the file repeated anyway. | It repeats. |

Each probe restarts the file's reader, which takes about 185 ms at 3 Mbit/s and no time in the simulator, and a search needed up to 14 probes. A failed search also discarded the buffered part of the file.
The search and the alignment by timestamp are removed.

A lead of an independent test, a skip of 10 s for 2 s after a live feed, its file and the live feed again, did not show while the search existed: that run on real processes reported 2 s. It was not run again.

**Not fixed.** A file repeats a live stream that is at an unknown offset, which includes the slide show. A search while on standby would hide the probes' time, and was not tried. It would also need ranges that a timeout has cut,
and a fallback for timestamps that jump backward. A bisection with direct reads of the file would need no restarts of the reader. It was not built, because it needs the displaced offsets back that this removal took out.
A scan of the whole file was removed earlier, because it stopped the stream for as long as it took to read.

The first fix has a cost too: a recording that has a stopped live stream from its first byte continues that stream at its end, so a replay without `--broadcast-id` published nothing.
That has [its own fix](recording-after-its-live-stream.md).

**Tests.** `SuccessionTest.FileContinuesALiveFeedThatBeganWithItsFirstByte`, `FallbackFileTakesOverFromALiveFeedWithoutDelay`, `OtherFileWithTheTimestampsOfALiveFeedPlaysFromItsStart`
and `KnownIssueFileRepeatsALiveFeedThatWasJoinedLater`.
