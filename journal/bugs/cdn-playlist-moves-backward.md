# The CDN's playlist moved backward

Found by an independent test of the outputs (`cdn_playlist_moves_backward_after_a_pause`). After one origin was paused
once, the media sequence through nginx went 5, 4, 9, 8.

**Cause.** A playlist advanced when the viewer released a segment, and a viewer that has been delayed releases up to a
quarter of the live delay early.

**Fix.** An origin lists a segment 200 ms before its deadline, whenever it was released.

**Test.** `OriginContentTest.AnEarlyReleaseDoesNotAdvanceThePlaylist`.
