# Skips are reported late after restarts, backlogs and splits (open)

Found by the `continuity` search. [playback-cursor.md](../playback-cursor.md#late-and-missing-reports) has the earlier fixes. All figures are simulated, with 10a39a90 unless stated.

Of 1,000 seeds from 3300001, seven break `deadline` by a late or missing report, and so do three of the eleven earlier seeds. Each has two or three faults. The causes are read from their events.

| cause | seeds | what stands in the way |
| --- | --- | --- |
| A file's publisher resumes, and publishes its open segment under a later number and deadline. The viewer reports that number in time. | 5990, 3300370 | Until the later deadline, the viewer can still play that media. A report by the first one would cost the segment. |
| Two publishers date the same media differently, in a split or with a late copy. The checker takes the earlier deadline, and the viewer reports in the order of the media. | 5710, 3300073, 3300086, 3300599, 3300631 | The same: the viewer is still playing, or waiting for, the later copy. |
| A gap with true bounds covers the media, but no `skipped` event does, because the media may repeat or its length is unknown. | 3300083, 3300576 | Equal bytes prove nothing on a loop. |
| Only the side of a split that the viewer does not follow has announced the segment, and then all seeders fail. | 5353 | Not traced further. |

## A viewer that resumes beside a restarted site

The scenario of `SplitTest.KnownIssueViewerThatResumesBesideARestartedSiteReportsLate` breaks `deadline` on 9 of 60 seeds from 5840001, by up to 280 ms.

**Cause, on seed 5840004.** The viewer knows where an old epoch's open segment begins. A successor publishes from two segments earlier, so that entry leaves as redundant. The viewer reports the successor's two segments, and then has no entry
for the open one's media. `report_unreplaced_media` covers only media up to a known position, so the report waits for the next Status, which takes 1.2 s after a long pause.

**Attempt.** An announced start at the cursor counts as one estimated segment. Then 6 of the 60 seeds fail, with the same 1,803 skips. It is not kept: an end marker is announced in the same way and has no media, so it would become a false skip,
which is worse than a report that is 200 ms late. The other six were not traced.
