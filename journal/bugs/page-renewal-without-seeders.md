# Renewals depended on a running viewer, and on the device's clock

Found by independent tests (`ticket_is_never_renewed_over_hls`, `page_without_viewer_renews_after_expiry`,
`wrong_device_clock_prevents_renewal`, `new_link_after_expiry_keeps_old_stream`). In a manual test, a page of HTML replaced the ticket.

**Cause.** Only the viewer knew a token's expiry or could accept one. With a viewer that reached no seeder, no token was accepted; without a
viewer, any string was. The lead before the expiry was computed once, from the device's clock.

**Fix.** The page reads a token's claims itself, and holds it as pending until a seeder or the CDN accepts it. A stopped player starts its
viewer with the pending token, and chooses its stream again if that token lacks it. The date comes from the web server's `Date` header. The
stream's program time was not enough, since a page that waits for a match has none.

**Cost.** A player with `fetchToken` makes one `HEAD` request. After an `error`, the `renewal` event waits for a seeder.

**Test.** `test_page_renews_over_hls_before_the_expiry_and_only_to_a_valid_token`,
`test_renewal_outlasts_the_first_token_and_a_damaged_one_changes_nothing`, and tests/browser/token_renewer_test.js.
