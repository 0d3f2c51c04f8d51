# Making the page play every joinable stream, and say why when it cannot

All figures are from real processes on one machine, with Chromium 156, mpegts.js 1.8.2 and ffmpeg 5.1.

## Tracks

mpegts.js takes the PAT's first program and the PMT's first tracks, and emits nothing until each has delivered a frame.
A listed audio PID without packets therefore left the page at "Buffering" for good. Its `hasAudio` option has no effect
on MPEG-TS. The page could filter packets in JavaScript, but that needs a second table parser. So `BrowserFeed` filters
in C++, from the codecs that the browser names, and sends whole segments with a description.

Whole segments also removed the reconnection at each break. The page now decides what to feed: nothing while it is
paused, which is what used to fill the browser's buffer during a long pause.

## Open GOPs

| step | result when joining x264's `open-gop=1` with 3 B-frames and a GOP of 26 |
| --- | --- |
| unchanged stream | a decoder error, 0 frames |
| drop the leading pictures | the same error; a GOP of 48 played |
| also remove the commands that release pictures before the keyframe | plays |

The first guess was that Chromium accepts only IDR pictures as keyframes. It also accepts a recovery point whose
`recovery_frame_cnt` is 0. The error was ffmpeg's "mmco: unref short failure", which ffplay ignores and Chromium does
not; `ffmpeg -err_detect explode` reproduces it. Over 52 entry points of 8 x264 configurations (CABAC and CAVLC, slices,
interlacing, three kinds of B-pyramid), 39 failed unchanged and none after the filter, and all 52 decoded to the same
frames as the whole stream. A synthetic IDR picture in front was not built: the decoder fills the gap with the latest
frame numbers only, and the commands name an older one.

The filter is right only for a decoder that starts there, so such a segment is sent in both forms. A closed GOP costs
nothing extra.

A seek is a start too. With a GOP of 12 the page's first seek landed on the second keyframe, and failed in the same way.
So the continuing form shows a keyframe only every 4 s, which the browser needs to free its buffer, and on such streams
the page restarts the decoder where it would otherwise seek.

## Intra refresh

Its recovery point has a count above 0, so Chromium buffered nothing. The feed replaces the message with one of count 0.
Two attempts failed for one reason: mpegts.js drops every NAL unit before the first PPS, and both a repeated access unit
delimiter and the new message had been put at the start of the picture.

## States

The page used to infer its state from the video element. Only the viewer can tell dead seeders from a stopped encoder,
so `StreamStatusTracker` does, from the last contact and the last commit. Its first version blamed the connection when
a 4 s gap in the feed reached the player, since commits were arriving again by then. It now judges the connection only
after segments have been published for a whole live delay.

The suggested live delay is the publication delay, five round trips and 300 ms, rounded up to 500 ms. Five rounds is what
the default delay leaves on the worst supported link.

## Cost

One run of `tests/e2e/measure_player_delay.py` after the change gave a median delay of 4.26 s for the page (4.31 to 4.40 s
before) and 7.2 s for mpv and ffplay on HLS (7.1 to 8.0 s before). After a pause of 370 s, the page played within 1 s.
