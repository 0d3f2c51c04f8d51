# A reconnecting player missed a played segment

Found by an independent test of the outputs (`reconnecting_player_misses_a_played_segment`). After its own
`player_stalled` skip, a player of `?until=discontinuity` resumed one keyframe late.

**Cause.** Only breaks of the whole stream were remembered.

**Fix.** The queue of a response that ends at a break is kept for 1 s, and the reconnection takes it over.

**Test.** `StreamHubTest.ResumesAPlayerAtItsOwnBreakWithinOneSecond`.
