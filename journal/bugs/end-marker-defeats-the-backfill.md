# An empty end marker defeated the repair of a final playlist

Found by an independent test on real processes (`fixcore_end_marker_defeats_final_playlist_repair`), and also in 0.4.0. A stream with a standby ends with a segment of 0 bytes. An origin that had skipped shortly before it served a shorter final playlist, in 10 of 10 streams.

**Cause.** The second viewer's only commit was that marker, so it took the stream for one packet in half a segment. It started too late, and underestimated its downloads.

**Fix.** Such a marker is no first sample of `StreamProfile`. The playlists were then equal in both streams that had a marker.

**Test.** `EndMarkerProfileTest.EmptyEndMarkerAloneLeavesTheDefaultProfile`.
