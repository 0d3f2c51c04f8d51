# HTTP players lost the end of a stream

Found by an independent test of the outputs (`http_player_gets_partial_last_segment`). With `--output`, players that
read in real time were cut off within the last segment.

**Cause.** At the exit, a socket that was full for 250 ms counted as stalled, although a player may be 2.5 s behind.

**Fix.** Responses get 4 s to finish. `watch` also stays for up to 12 s while HLS players make requests, which missed
the last seconds for the same reason.

**Cost.** A stalled player delays the exit by 4 s.

**Test.** `HttpOutputTest.CompletesTheResponseOfAPlayerThatIsOneSecondBehindAtShutdown`.
