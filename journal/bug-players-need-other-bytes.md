# Two players fail on the source's exact bytes

Found by tests with real players. With its default options, mpv loses frames or freezes when an encoder restart resets
the timestamps. A player that joins x265's `intra-refresh` shows no picture.

**Cause.** mpv resets its playback at the jump. With `repeat-headers=0`, x265 sends its parameter sets only once.

**Open.** A fix would rewrite timestamps, or insert media that has left the window, and the first promise is that
players get the source's bytes. The mpv options that were tried are in [players.md](players.md); the documented command
loses nothing.

**Test.** tests/e2e/test_player_known_issues.py.
