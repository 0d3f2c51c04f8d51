# Estimated durations covered media that was then played

**Found by** an independent test of the publishers: `file_retry_reports_played_media_as_skipped`,
`gap_after_short_segment_is_overstated` and `restart_before_first_play_overstates_gap`. Reports were 300 to 600 ms too long, or lay
between consecutive bytes.

**Causes.** A number without a record waited for a better one only if the very next number could still be played. The longest
segment, and the timestamp that relates two timelines, came only from played segments.

**Fix.** An estimate waits, within its 700 ms, while any later number may get a record. Every commit counts for the longest segment and
for the timestamp. If an estimate has covered the start of a segment all the same, the viewer reports the rest of it too.

**Cost.** That last rule skips a segment that the viewer holds.

**Tests.** `GapReportTest`.
