# The audience report counted dropped segments as played

Found by an independent test (`audience_report_counts_dropped_segments_as_played`): after a player had stalled for 20 s, the viewer's events had 16 played and 19 skipped segments, and the report 35 and 0.

**Cause.** `QualityMeter` counts the playout's events. Six later stages can still drop a segment: the release gates of `watch`, the origin, the C library and the worker, the queues for a stalled player, and the page's thread.

**Fix.** Each of them calls `Viewer::report_dropped_segment`, which moves the segment from the played totals to the skipped ones. Reports restate totals, so the correction needs no new message.
Counting a segment only when the last stage confirms it was rejected by reasoning: the final report leaves before a file's last write, so every ordinary session would lack a segment.

The seeders' counters of played and skipped segments still describe delivery. A paused player must not raise the pool's alerts.

**What remains.** What is still queued for a stalled player when the viewer leaves or switches is dropped after the session's final report.

**Tests.** `SessionLogTest.DroppedSegmentCountsAsSkippedAndNotAsPlayed`, `EventQueueTest.ReportsEachDroppedSegmentOnce`, `test_segments_that_a_stalled_player_loses_count_as_skipped`,
and `test_browser_reports_what_its_blocked_page_has_dropped`.

**A run under faults.** Real processes on one machine: five seeders with room for about 24 of 37 viewers, which include Chromium and Firefox; a player that stalls for 20 s, a viewer that is paused for 8 s, and a killed seeder.
The browsers were killed at the end, so their last 2 s are missing. Each cell has the reported figure and then that of the viewers' events. The events' viewers are those that played within 3 s, and `status` takes a mean over 6 s.

| keyframe interval | sessions | without playback | played segments | skipped ms | `status` before the faults | after them |
| --- | --- | --- | --- | --- | --- | --- |
| 1.2 s | 37, 37 | 12, 12 | 1,845, 1,853 | 272,800, 272,801 | 25, 25 | 20, 20 |
| 2.4 s | 37, 37 | 12, 12 | 1,435, 1,440 | 226,200, 226,200 | 24, 24 | 20, 19 |
