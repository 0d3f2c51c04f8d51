# One CDN URL had two contents

Found by an independent test of the outputs (`cdn_origins_disagree_after_a_network_split`,
`cdn_origins_prepend_different_tables`, `cdn_origin_serves_truncated_last_media_segment`). Origins served different
media after a split, different tables before the same media, and half of the last media segment, each under one
immutable URL.

**Cause.** A name was only the signed group number. Two publishers in a split sign the same numbers, and the tables and
the last group depended on what each origin had seen.

**Fix.** A name ends with a digest of the served bytes, in decimal so that patterns for the old names still match. That
alone would let playlists differ, so an origin also lists nothing that it cannot know: after a skip it waits for fresh
tables, it ends the playlist only at the signed end, and it lists a short stream only from its start. The two sides of a
split with different encoders still have different playlists, since neither can know of the other; the documented nginx
now prefers one origin.

**Cost.** One SHA-256 of the stream at each origin.

**Test.** `OriginContentTest.OriginsAgreeThroughSkipsSparseTablesAndEnds`, which also found that a stream's first
segment got the previous stream's tables, and `TheSidesOfASplitNameDifferentMediaDifferently`.
