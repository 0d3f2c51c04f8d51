# A tab that Chromium had frozen stayed paused

Found by an independent test (`frozen_tab_stays_paused`).

**Cause.** Chromium pauses the element, and every pause counted as the fan's.

**Fix.** The player starts the element at the document's `resume` event, unless the fan had paused. Starting it whenever the tab becomes
visible would override a page that pauses on purpose.

**Test.** `test_frozen_tab_continues_unless_the_fan_has_paused`.
