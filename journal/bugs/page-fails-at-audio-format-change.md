# The page failed at a change of the audio format

Found by an independent test of the clients (`page_fails_at_audio_format_change`). From stereo to 5.1, Chromium said "Cannot
decode" until the next keyframe, and Firefox froze for 3 s a little later.

**Cause.** Only the tables and the picture format started a new decoder, so one decoder got audio frames of both formats.

**Fix.** The feed reads the frame headers of AAC, LATM, MP3, AC-3 and E-AC-3, and keeps the format with which a segment ends. At a change
the page starts a new decoder from the last keyframe, without the old sound. A header counts only if its frame ends at the next.

**Not kept.** Withholding the new sound until the next keyframe froze both browsers for 8 s with keyframes 10 s apart. The fix shows
"Buffering" for 0 to 0.6 s there.

**Cost.** The sound of the old format in the segment of the change is lost, which is under 1 s. Only AAC was tried in browsers. Changes
are not detected in a stream whose PES packets never start with a frame.

**Tests.** `AudioFormatFilterTest`, `BrowserFeedTest.ReportsAnotherAudioFormatButNotAFalseHeader` and
`test_page_plays_through_an_audio_format_change_between_keyframes`.
In E-AC-3 only the first substream counts: `BrowserFeedTest.ReportsAFormatChangeInEac3ButNotAnotherSubstream`.
