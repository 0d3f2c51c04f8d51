# WebKitGTK could hang at the page's first seek

**Found by** repeating the end-to-end tests on busy cores. `test_other_browser_changes_the_commentary_replays_and_returns[webkit_managed_media_source]` failed in 1 of 8 runs.

**Symptom.** The page stopped for good before its first picture, or the element reported an error there. Of 60 starts, 9 hung and one had the error.

**Cause.** The main thread waited inside `gst_pad_push_event`. The page sought as soon as its first append had ended, while GStreamer still built its decoders. Seeking [after the append](../player-clock.md#webkitgtk) had only made that rarer.

**Fix.** With a ManagedMediaSource, the first seek waits until the element has a picture. That took up to 0.4 s on those cores. An element without media at position 0 may not report one, so the wait ends after 0.5 s.
None of 60 starts failed afterwards.

**Cost.** In Safari and WebKitGTK, a new MediaSource in the middle of a stream can start up to 0.5 s later. Safari was not measured.

**Test.** The same test, unchanged.
