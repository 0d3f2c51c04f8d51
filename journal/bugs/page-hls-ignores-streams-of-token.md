# Over HLS, a link for named streams opened the default stream

Found by an independent test (`hls_fallback_ignores_streams_of_ticket`). The page then called a valid link invalid.

**Cause.** Only seeders listed streams.

**Fix.** The page asks for the playlist in the directory of each prefix of its token. An origin's 503 there names the live streams below it.
A new path would have needed a change to every CDN's configuration, and a redirect loses the credential. The root names none, because tokens
for the default stream alone may read it.

**Test.** `test_page_finds_a_live_stream_of_its_token_over_hls` and `CdnOriginStreamsTest.ServesEachStreamOnlyInItsDirectory`.

An independent test (`hls_fallback_ignores_single_stream_origin`) found that this fix broke origins with `--stream`, which list nothing.
If no prefix gives a list, the page now plays the root's playlist, provided that the CDN serves it.

A link for `league` found nothing at an origin with `--streams league/a,league/b`, which answered 404 in that directory. A directory above served streams now lists them.
`CdnOriginStreamsTest.DirectoryAboveTheServedStreamsListsThem` shows it.

**Open.** A token for `*` finds no named stream. The CDN gives every token of the default stream the same root, so a list there would disclose names that the token does not cover.
For the same reason, the origin cannot check a credential for `league/` against `league/a` if its own token covers only that.
