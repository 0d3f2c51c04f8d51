# A page that moved to HLS after the stream's end showed none of the rest

Found by an independent test (`clients4_hls_fallback_omits_end_of_stream`), and present in 0.4.0. The seeders were blocked 7 s before the end. The page said "Ended" without the last 8.1 s, which the CDN had.

**Cause.** The [rule against stale playlists](hls-fallback-plays-stale-playlist.md) starts playback only in a playlist that changes, and a final one never does.

**Fix.** The page also starts in a final playlist whose dates continue its own unfinished media within 20 s. It starts at the end of that media, and not 6 s before the end of the list.
Chromium and Firefox then showed the last picture, in one run each.

**Open.** The media segment that overlaps the page's media is omitted, which cost 1.0 s in that run. On any other move to HLS, the `gap` at the viewer's return covers it. Here the viewer plays no more of that stream.
Playing that media segment would repeat pictures instead.

**Test.** tests/browser/hls_loader_test.js.
