# Five faults of the page's controls

Found by a manual test in Chromium. A switch left the old match's caption on the picture. There was no volume control, unlike in 0.3.0. The
match buttons moved by a row on a phone. Keys did nothing after a click on Full screen. A new link reloaded the page once the fan had picked
a match.

**Cause.** Cues were removed after the element's `load()`, when Chromium no longer updates their boxes. The page's own controls had replaced
the browser's. The menus of a match stood above the buttons. The clicked button kept the focus. The pick was written into the query, so a
link without it was another page.

**Fix.** Cues go first. There is a slider. The menus and the notice come after the buttons. A click gives the picture the focus. The pick is
the history entry's state.

**Test.** `test_switch_on_a_phone_removes_the_rendered_caption_and_moves_no_button`, which reads a screenshot,
`test_keyboard_reaches_each_control_and_a_pause_keeps_the_position` and `test_switch_keeps_the_sound_and_full_screen`.
