# An origin with --websocket-urls answered every /access with 503

Found by an independent test (`websocket_origin_cannot_check_credentials`).

**Cause.** Access queries are UDP datagrams, but went to the viewer's WebSocket destinations, and `--websocket-urls` discarded `--seeders`.

**Fix.** Such an origin resolves `--seeders` or its link's seeders too, and the checker ignores WebSocket destinations. Without any, the 503 names the missing option. A refusal at the start would have stopped origins whose CDN checks nothing.

**Cost.** Its checks use only the listed seeders, and still need UDP.

**Tests.** Every `AccessCheckerTest`, and `test_websocket_origin_checks_credentials_over_udp`.
