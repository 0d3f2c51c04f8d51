# A player that a listener had destroyed took the element back

Found by an independent test (`player_destroyed_at_cue_takes_element_back`).

**Cause.** Cues were dispatched in the middle of a control step, whose rest saw no MediaSource and made one.

**Fix.** Listeners run last in a step. After `destroy()`, no step runs, no source is attached, no renewal begins and no event is dispatched.

**Test.** `test_player_that_is_destroyed_at_a_cue_leaves_the_element_to_the_page`.
