# A page that the viewer limit had stopped restarted at its renewal time

Found by an independent test (`displaced_page_renews_and_ends_current_viewer`). With `--max-viewers 1` and `--renewal-url`, a page left open on a first device played again by itself, and ended the viewer on the second.

**Cause.** Since the page reads the expiry from the token, it renewed without a running viewer, and a renewal restarts a stopped player. 0.4.0 got the expiry from the viewer.

**Fix.** A stopped player calls `fetchToken`, and uses the result of an earlier call, only if a seeder has reported the expiry. An explicit `renewToken` still restarts it.

**Cost.** None.

**Test.** `test_player_stopped_by_the_viewer_limit_fetches_no_token`.
