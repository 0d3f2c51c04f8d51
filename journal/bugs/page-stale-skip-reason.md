# The player page kept a skip's reason across a restart

Found by an independent test of the pages. It showed "Skipped 0, last: unpublished".

**Cause.** The text was only ever set.

**Fix.** A count of 0 clears it.

**Test.** `test_player_page_says_busy_in_a_sixth_tab_and_forgets_an_old_skip`.
