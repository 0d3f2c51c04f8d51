# The page ignored a repeated seek, and a pause before its first picture

Found by an independent test (`clients_repeated_seek_freezes_page`) and among its leads.

**Cause.** Any `seeking` event at the writer's last requested position passed for the writer's own, however old the request was. `pausePlayback` paused an element that had not started, and the start then played it.

**Fix.** A request explains an event only until the element has completed that seek. An early pause is kept, and applies at the first picture.

**Test.** tests/browser/live_player_test.js.
