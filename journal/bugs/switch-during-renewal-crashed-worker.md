# A switch just after `renewToken` crashed the player's worker

Found by an independent test (`switch_after_renewal_crashes_page_viewer`). The page got an uncaught error and opened new sessions. If the new token was refused, it stopped.

**Cause.** `Viewer::switch_stream` knows only the accepted token, and only the C library queued a switch that needs the pending one.

**Fix.** The player defers such a switch until the renewal ends, and cancels it if the token is refused. A later switch replaces it. If only the CDN has accepted the token, the player restarts the viewer with it instead of posting the switch.
That last case was found by reading, and has no test of its own.

**Cost.** Such a switch takes one round trip longer.

**Test.** `test_switch_waits_for_the_pending_token_that_it_needs`.
