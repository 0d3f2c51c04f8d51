# The HLS fallback showed no picture because of its audio

Found by an independent test of the clients (`hls_fallback_fails_with_unplayable_audio`, `hls_fallback_freezes_when_audio_ends`).

**Causes.** Chromium accepts the MIME type of MPEG audio, and then fails at Layer II. hls.js fails at any E-AC-3 entry of a PMT. It also
keeps its audio buffer when the next encoder has no audio, and playback then waits for that buffer.

**Fix.** The page hides those two kinds of track from hls.js, and says "No sound" if none is left. The first script now gets about 750 frames in 30 s.

A restart of hls.js after the stall cut the freeze from 22 s to 4 s, most of it for two checks of the playlist. In Chromium, a change between AAC
and MP3 still froze for 6 s or over 13 s. So the page now stops loading at a discontinuity or a keyframe that brings other tracks, lets the buffer play out, and starts a
new instance at that segment. The longest freeze at a change was then 0.3 s (five changes in Chromium and Firefox, and three with an unchanged PMT in Chromium).

**Cost.** The pictures after the end of the old audio are lost, up to 0.7 s. Elsewhere the slower restart remains, since the
media segment lacks a keyframe, and hls.js would then search backward into the old tracks. Audio packets that just stop now cause that restart too,
which cut their freeze from 21 s to 4.2 s.

**Open.** With an unchanged PMT, the end of the audio packets still costs that freeze, and a pause of the video packets stops the sound
(`hls_fallback_is_silent_while_video_pauses`). An attempt counted only the tracks with packets in media segments of 0.9 s or more. It removed both symptoms,
but two other tests of the fallback failed in its only run. It was not adopted.

**Tests.** `test_hls_fallback_plays_the_picture_beside_unplayable_audio`, `test_hls_fallback_continues_at_the_media_segment_with_other_audio` and
`test_hls_fallback_restarts_when_the_audio_packets_end`. `test_hls_fallback_continues_at_once_when_audio_ends_without_a_discontinuity` has an expected failure, `packets`.
`test_hls_fallback_plays_audio_while_the_video_packets_pause` is another.

A restart at the first media segment without audio was considered and not tried: it would also interrupt a dropout that ends within the buffer.
