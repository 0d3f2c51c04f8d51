# Two reconnecting players resumed at each other's breaks

Found by an independent test of the fixed outputs (`reconnecting_players_swap_positions`). One got a segment twice, and
the other never. The fix for a single player had caused the repetition.

**Cause.** A reconnection took the oldest suspended queue.

**Fix.** It takes one with its own address, `User-Agent` and query. Players that agree in all three cannot be told apart.
Guessing that the one at the later break reconnects first left a race. They are now suspended at only one break at a
time, so that either queue is right for either player.

**Cost.** The response of such a player can end up to 1 s later. At first these waits added up over many breaks
(`slow_reconnection_delays_identical_player`). A resumed queue now keeps its segments' ages, and a player that is 1 s
behind waits no longer; the slower one then starts at the latest break.

**Still open.** Over many breaks under 1 s apart, either player can thus miss media without a report
(`identical_player_loses_media_without_report`, `StreamHubTest.KnownIssueSlowerOfTwoIdenticalPlayersMissesASegment`).
The two earlier rules repeated media, or delayed a player without a bound.

**Test.** `StreamHubTest.ResumesEachOfSeveralPlayersAtItsOwnBreak`, `SuspendsIdenticalPlayersAtOneBreakAtATime` and
`ASlowPlayerDelaysAnIdenticalOneByAtMostOneSecond`.
