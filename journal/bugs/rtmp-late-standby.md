# A late RTMP standby repeated pictures

Found by an independent test (`rtmp_late_standby_repeats_pictures`). The standby had the same frames and timestamps 3 s later, on a connection that began at another frame. The takeover repeated 25 to 50 pictures.

**Cause.** `may_share_timestamps` takes other bytes at equal timestamps for another encoder. The continuity counters of a remuxed feed depend on where its connection began.

**Fix.** A remuxed input also counts as a copy if one of its segments has the published bytes under some offsets of its continuity counters. The head's digest gives the offsets of the tables and of one track, and 16 hashes of the segment try those of the other.

The first fix compared only sizes and timestamps. A tester broke it (`rtmp_cbr_backup_taken_for_late_copy`): with filler, every encoder of one constant bitrate has the same sizes, so a backup encoder that had started 5 or 8 s later passed for a late copy, and viewers lost 6 or 9 s. Requiring the sizes to vary would have made true copies of such encoders repeat pictures again. My next attempt also compared the heads, and the script still failed, probably because the first kilobyte of a keyframe at that quality is a corner of the picture that does not change.

I rejected two others without building them. Always trusting the timestamps would take a backup encoder that started 5 s later for a late copy, and omit 5 s. Padding each keyframe interval to a multiple of 16 packets would make the bytes equal, but it needs stuffing within a frame, which the segmenter takes for that frame's end.

**Cost.** A copy with other timestamps, or a standby of 0.4.0 beside a primary of 0.4.1, still counts as a different encoder.

Reconnections that restart the timestamps keep a known cost. If both publishers reconnect within 13 s of the stream's start or of another gap, the successor cannot exclude a late copy, and viewers report about 13 s as skipped. Later, the same reconnection cost 1 to 2 s with ffmpeg, GStreamer and nginx-rtmp.

**Test.** `RemuxedInputIsALateCopyOnlyIfItHasThePublishedBytes`.
