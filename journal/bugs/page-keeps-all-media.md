# The page never freed a segment

Found by two independent tests (`playing_page_keeps_all_media`, `paused_page_keeps_all_media`). At 4 Mbit/s the page grew by 31 MB a minute.
A review added that the 100 MB counted only video.

**Cause.** Each frame links to the next, and eviction only dropped the timeline's own reference. So any stale reference kept all later
media: a buffer's callback, whose closure shared its scope with the first samples, and the reader of a paused element. A stream with one
keyframe leaked through the timeline itself.

**Fix.** Eviction cuts the links, so a stale reference keeps one record at most, and a reader that finds its frame evicted seeks. The limit
counts whole records, since a frame keeps its record alive, and includes the frames between the first keyframe and the first segment. Fixing
only the two references was rejected: the next closure would have brought the leak back.

**Cost.** A seek into a group of pictures of over 100 MB lacks reference frames until the next keyframe.

**Test.** `test_memory_is_bounded_at_a_high_bitrate`, and two tests in tests/browser/media_timeline_test.js.

**Long run.** `tests/e2e/measure_long_playback.py 41` played 41 minutes of 4 Mbit/s on one busy machine, with 20 replays, 20 pauses, 3 switches
and 12 renewals in each browser, and no unreported fault of the picture or the sound. All of Chromium's processes took 617 MB in the first
third and 656 MB in the last, with one step after the first switch. Firefox took 618 and 630 MB.

The full 90 minutes ran later, with the page of 9f5ec4fc, beside builds on the same cores. Each browser had 44 replays, 44 pauses, 7 switches and 27 renewals, and no unreported fault. Chromium took 509 MB in the first third and 476 MB in the last,
with single samples of up to about 660 MB, and Firefox 616 and 626 MB. That predates the changes for steps of the timestamps.

A second run of 90 minutes had the page of a83283df, beside other tests, and no fault in either browser. **It exited with 1**, because Chromium's median rose from 471 MB in the first third to 577 MB in the last, where the script permits 100 MB.
Its samples alternate between about 450 and 630 MB from minute 12 on. The highest, 669 MB, was in minute 52, and the lowest, 381 MB, in minute 85, so I read that as alternation and not as growth. Firefox took 609 and 630 MB.
