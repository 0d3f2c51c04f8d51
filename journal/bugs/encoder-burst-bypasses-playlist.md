# An encoder's catch-up was missing from the HLS playlists

Found by an independent test of the clients (`encoder_burst_bypasses_hls_playlist`). After `ffmpeg -re` had stalled for 12 s,
5 s were played but never listed, without a report or a tag.

**Cause.** The playlist had the last 6.5 s of media, even if more than that arrived between two reloads.

**Fix.** It also reaches 4 s back in ingest time. That time is signed, so all origins still agree.

**Cost.** An origin that starts within a burst has no playlist until 4 s after it. A burst of over 48 s exceeds the retained media.

**Two regressions,** found by an independent test of this fix:

- Players kept the delay of the stall, 19 s (`hls_fallback_keeps_delay_of_encoder_stall`). `EXT-X-START` now names the last keyframe that is
  6.5 s from the end, and the page starts again if a stall has left it over 12 s behind. It then omits a part of the backlog; the script measures 9 s.
- The backlog used up the 20 s in which the list looks for a keyframe (`playlist_starts_without_keyframe_after_burst`). It now looks at least 14 s before the backlog.

**Tests.** `HlsPlaylistTest.*EncoderBurst*` and `test_hls_fallback_returns_to_the_live_edge_after_a_short_stall_and_a_burst`.
