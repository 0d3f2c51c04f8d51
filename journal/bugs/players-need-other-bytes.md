# Two players fail on the source's exact bytes

Found by tests with real players. With its default options, mpv loses frames or freezes when an encoder restart resets
the timestamps. A player that joins x265's `intra-refresh` shows no picture.

**Cause.** mpv resets its playback at the jump. With `repeat-headers=0`, x265 sends its parameter sets only once.

**Open.** A fix would rewrite timestamps, or insert media that has left the window, and the first promise is that
players get the source's bytes. The mpv options that were tried are in [players.md](../players.md); the documented command
loses nothing.

A prototype HTTP server tried what `/stream.ts` could do for mpv at the restart, in three runs each:

| at the restart | lost of the next 150 frames |
| --- | --- |
| nothing | 25 |
| insert packets with the `discontinuity_indicator` | 25 |
| break the connection | 150, because mpv does not reconnect |
| continue the timestamps | 0 |

In 60 s from x265, only the first picture had parameter sets. From the bytes after 40 s, ffmpeg decoded 0 of 500 frames, and with those
83 bytes before them, all 500. No seeder has them by then, so the publisher would have to insert them into the stream.
In both cases only other bytes help.

**Test.** tests/e2e/test_player_known_issues.py.
