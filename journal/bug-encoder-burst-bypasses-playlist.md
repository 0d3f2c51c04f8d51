# An encoder's catch-up was missing from the HLS playlists

Found by an independent test of the clients (`encoder_burst_bypasses_hls_playlist`). After `ffmpeg -re` had stalled for 12 s,
5 s were played but never listed, without a report or a tag.

**Cause.** The playlist had the last 6.5 s of media, even if more than that arrived between two reloads.

**Fix.** It also reaches 4 s back in ingest time. That time is signed, so all origins still agree.

**Cost.** An origin that starts within a burst has no playlist until 4 s after it. A burst of over 48 s exceeds the retained media.

**Test.** `HlsPlaylistTest.ListsEachSegmentOfAnEncoderBurstForTwoTargetDurations`.
