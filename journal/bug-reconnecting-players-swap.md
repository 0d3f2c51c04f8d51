# Two reconnecting players resumed at each other's breaks

Found by an independent test of the fixed outputs (`reconnecting_players_swap_positions`). One got a segment twice, and
the other never. The fix for a single player had caused the repetition.

**Cause.** A reconnection took the oldest suspended queue.

**Fix.** It takes the latest one with its own address, `User-Agent` and query. Players that agree in all three cannot be
told apart: they are served correctly only if the one that reached the later break also reconnects first.

**Test.** `StreamHubTest.ResumesEachOfSeveralPlayersAtItsOwnBreak`.
