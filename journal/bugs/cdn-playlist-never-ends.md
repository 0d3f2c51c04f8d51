# No origin ended the playlist after a common skip

Found by an independent test of the fixed outputs (`origins_never_end_playlist_after_late_skip`). The fix for URLs with
two contents had caused this.

**Cause.** An origin refused a short final list, on the assumption that another had the whole one.

**Fix.** It serves the short list from 4 s after the end, by when players have loaded any whole one.

**Still open.** If only one origin skipped, a cache can alternate between the two final lists
(`origins_serve_different_final_playlists`, `OriginContentTest.KnownIssueFinalPlaylistsDifferAfterASkipOfOneOriginNearTheEnd`).
An origin cannot tell the two cases apart. A playlist that never ends is worse, since players do not reload a final one.

**Not kept.** From 4 s after the end, every origin listed only the last media segment. The origins then agreed, and the unit test passed.
But the cache still served two final lists, of 7 segments and then 1, and that change would follow every stream, with or without a skip.

**Test.** `OriginContentTest.EndsThePlaylistAfterASkipOfAllOriginsNearTheEnd`.
