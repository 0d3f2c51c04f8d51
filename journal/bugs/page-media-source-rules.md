# The page broke three rules of Media Source Extensions

Found by an independent test (`return_to_live_freezes_after_stream_end`). A review against the specification found the other two.

**Cause.** `endOfStream` makes the duration finite, which clamps later seeks, and the page set it to infinity only once. A
`QuotaExceededError` counted as a decoder's failure. Media that the browser had evicted was jumped over.

**Fix.** The writer restores the duration whenever the source is open. It writes at most 12 MB ahead, halves a refused append, and keeps the
rest until there is room. It writes media again if a buffer lacks it just ahead of the position. Waiting for a stall was tried first and
failed: without video, Chromium's position runs on with the sound, and the picture stood for 4.6 s. `bufferedchange` also fires for the
page's own removals, and only a ManagedMediaSource has it.

**Cost.** An eviction costs a seek.

**Test.** `test_replay_runs_after_the_end_and_the_next_stream_repeats_nothing`, `test_media_that_the_browser_evicts_is_written_again`, and
tests/browser/track_buffer_test.js.
