# The library repeated segments after a switch to the stream that was playing

A tester saw that in 4 of 7 calls. A switch starts a new playout at the newest playable keyframe, which the application may already have had. `watch` ignores such a switch.

**Fix.** The library answers `SWITCHED` and changes nothing, so the next segment follows the last one, and need not be a keyframe.

**Test.** The library's test in `tests/e2e/test_stream_clients.py`.
