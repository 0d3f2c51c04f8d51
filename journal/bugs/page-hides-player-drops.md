# An open page hid the drops of the only player

Found by an independent test of the clients (`open_page_hides_drops_of_only_player`). A stalled player of `/stream.ts`
lost six segments without an event.

**Cause.** The page's feed counted as a player that had taken them.

**Fix.** Pages count only while no other player is connected. A CDN origin of the same process hid the drops too,
and no longer counts; its `/health` stays good.

**Test.** `StreamHubTest.APageDoesNotHideTheDropsOfTheOnlyPlayer` and `test_origin_does_not_hide_the_drops_of_a_player`.
