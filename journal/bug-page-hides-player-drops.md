# An open page hid the drops of the only player

Found by an independent test of the clients (`open_page_hides_drops_of_only_player`). A stalled player of `/stream.ts`
lost six segments without an event.

**Cause.** The page's feed counted as a player that had taken them.

**Fix.** Pages count only while no other player is connected. A CDN origin of the same process still counts, since it
does serve those segments.

**Test.** `StreamHubTest.APageDoesNotHideTheDropsOfTheOnlyPlayer`.
