# Five faults of the page's controls

Found by a manual test in Chromium. A switch left the old match's caption on the picture. There was no volume control, unlike in 0.3.0. The
match buttons moved by a row on a phone. Keys did nothing after a click on Full screen. A new link reloaded the page once the fan had picked
a match.

**Cause.** Chromium keeps the boxes of the cues that are active at the element's `load()`. The page's own controls had replaced
the browser's. The menus of a match stood above the buttons. The clicked button kept the focus. The pick was written into the query, so a
link without it was another page.

**Fix.** Each reload of the element hides and shows the text track. Removing the cues first fixed only the switch, as a screenshot after a
decode error showed. There is a slider. The menus and the notice come after the buttons. A click gives the picture the focus. The pick is
the history entry's state.

**Test.** `test_switch_on_a_phone_removes_the_rendered_caption_and_moves_no_button`, which reads a screenshot,
`test_keyboard_reaches_each_control_and_a_pause_keeps_the_position` and `test_switch_keeps_the_sound_and_full_screen`.
