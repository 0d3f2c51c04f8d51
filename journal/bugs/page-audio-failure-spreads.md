# A damaged audio frame muted the page, and its replays

Found by two independent tests (`few_damaged_audio_frames_mute_the_page`, `damaged_audio_frame_mutes_replay`). Four bad frames silenced all
20 s that were measured, and the notice blamed the browser.

**Cause.** A suspension had an end and no start. It began at the end of the written audio, seconds ahead of the failure, and each failure
within a minute made it four times as long.

**Fix.** A suspension is an interval of one track, 0.75 s around the position. Only a failure at that same interval extends it, by half its length and at most 8 s. The notice for a long one names both possible causes. Chromium's message has the frame's timestamp, but other
browsers' do not, so it is not parsed.

Doubling was tried first: after 6 s of damage it kept 5.7 s of intact audio silent.

**Cost.** Audio that never decodes reloads the element every 8 s; the intervals used to grow without a limit.

**Test.** Two tests in tests/browser/media_timeline_test.js.
