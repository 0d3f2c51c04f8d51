# Six tabs of the player page said "Not responding"

Found by an independent test of the pages. Their pictures stopped.

**Cause.** A browser keeps six connections to a server. Six feeds left none for the statistics.

**Fix.** The tabs count each other on a `BroadcastChannel`. The five oldest play, and the others say "Busy".

**Test.** `test_player_page_says_busy_in_a_sixth_tab_and_forgets_an_old_skip`.
