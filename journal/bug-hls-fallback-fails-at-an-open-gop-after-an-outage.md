# With open GOPs, Chromium's HLS fallback has a decode error after an input outage (open)

Found by an independent test of the clients, in 12 of 12 runs with outages of 10 to 16 s. The element fails with `PIPELINE_ERROR_DECODE`, and hls.js
restarts twice. The picture returns about 5 s later than with closed GOPs, and with 3 s more delay. Closed GOPs (2 runs), intra refresh (2) and Firefox (1) had no error.

**Cause.** Not confirmed. Decoding fails at a frame that is no keyframe, in the first media after the discontinuity. `HlsSegmentAdapter` treats only the
first media segment after a discontinuity as the decoder's start. One run had further errors after a restart into played media.

**Fix.** None was tried.

**Test.** None yet. With a fixed playlist, a stall and a discontinuity, 3 cases that resume at a keyframe had no error. All 3 that resume within a GOP had it,
but so did a control with closed GOPs, so they do not isolate this bug.
