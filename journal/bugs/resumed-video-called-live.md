# A resumed video played old media as "Live"

Found by an independent test of the clients (`hls_fallback_replays_old_media_after_hidden_tab`). A tab that was shown 40 s
after the publisher died played 6 s from the CDN as "Live". Play after "Ended" did the same, and over WebTransport for 1 s.

**Cause.** The fallback restarted at each resumption, whatever the playlist's state. Both players took any moving picture
for a live one.

**Fix.** The fallback resumes only if it has just seen the playlist advance. Otherwise it unloads the video and waits. Two
playlists that were read over 8 s apart prove no advance. Over WebTransport, "Live" needs a segment within the last 3 s.

**Cost.** Such a resumption replaces the last picture with a blank one, under the message.

**Tests.** `test_hls_fallback_plays_no_old_media_when_its_tab_is_shown`, `test_video_that_resumes_after_the_end_is_not_live`
and `test_hls_fallback_follows_pauses_stalls_and_the_next_stream`.
