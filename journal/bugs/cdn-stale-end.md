# A disconnected origin ended the next stream for players

Found by an independent test of the outputs (`cdn_origin_ends_the_next_stream_for_players`). It served the old
`EXT-X-ENDLIST` without a time limit.

**Cause.** An ended playlist was exempt from the limit on a playlist's age.

**Fix.** It is served only within 5 s of an answer from a seeder that knows no later stream, which is sooner than
another origin can have the next playlist. Those seeders may be cut off from the publisher too, so it also expires after
48 s. `/health` follows.

**Cost.** Later requests depend on the CDN's stale copy.

**Test.** `OriginContentTest.AnEndedPlaylistExpiresWithoutContactAndWithItsMediaSegments`.
