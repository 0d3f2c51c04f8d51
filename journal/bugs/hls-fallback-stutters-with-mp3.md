# Chromium's HLS fallback stuttered with MP3

Found while measuring changes of the audio codec. Playback jumped by about 0.4 s every 2 s, until it had used up its buffer.

**Cause.** Chromium takes MP3 as bare frames, without timestamps. hls.js puts them at the start of their media segment. After a reload
of the playlist, that is the start of its video, which the audio lags in the multiplex.

**Wrong guess.** The page's lookup tolerance. The holes remained with the default one. A test with a fixed playlist showed none.

**Fix.** The page sets the offset of each append: the audio's own timestamp, or the end of the previous append if that is within 0.1 s.

**Test.** `test_hls_fallback_buffers_mp3_without_holes`.
