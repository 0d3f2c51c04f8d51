# A page that moved to HLS after the stream's end showed none of the rest

Found by an independent test (`clients4_hls_fallback_omits_end_of_stream`), and present in 0.4.0. The seeders were blocked 7 s before the end. The page said "Ended" without the last 8.1 s, which the CDN had.

**Cause.** The [rule against stale playlists](hls-fallback-plays-stale-playlist.md) starts playback only in a playlist that changes, and a final one never does.

**Fix.** The page also starts in a final playlist whose dates continue its own unfinished media within 20 s. It starts at the end of that media, and not 6 s before the end of the list.
Chromium and Firefox then showed the last picture, in one run each.

**The omitted time.** The media segment that overlaps the page's media is omitted, which cost 1.0 s in that run. Playing it would repeat pictures instead. The `gap` at the viewer's return would cover it,
but the viewer may play no more of that stream. So each move to HLS now reports the interval between the dates with a `jump` event, if it exceeds 0.25 s.

**Two regressions of the fix,** which an independent test found:

- `fixpage_final_playlist_displaces_next_stream`: while the final playlist played, the return to the viewer needed three segments in a row, so a next stream of 2 s was never shown. A final playlist is now left at the viewer's
  first keyframe. A next stream of 2 s, and one of 14 s with 8 s between keyframes, then began with frame 0.
- `fixpage_final_playlist_plays_skipped_media`: if the last segment was skipped, the media counted as unfinished, and a later move to HLS played what had been reported as skipped. The viewer's `ended` event now ends the media.

**Tests.** hls_loader_test.js, source_selector_test.js and braidcast_player_test.js in tests/browser.
