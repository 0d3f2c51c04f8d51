# Firefox returns late over WebSocket

Found by an independent test (`clients4_firefox_websocket_returns_late`), and present in 0.4.0. After 5 minutes without a route, six pages played again after 1.3, 6.0, 6.5, 10.2, 15.0 and 15.2 s.

**Cause.** Firefox's log (`MOZ_LOG=nsWebSocket:4`) shows its backoff for each seeder: `FailedAgain ... incremented delay to 60000`, and `delaying websocket ... by 57692 ms`. Replacing a delayed socket after 10 s does not shorten that.
So each seeder is tried once a minute, and the page waits for the first of six. That run's pages took 2.1, 5.8 and 11.0 s.

**Open.** No fix was tried. A link check before each connection, as in `HandshakeLimiter`, would avoid those failures,
but that check has already caused one [regression](repeated-outages-throttle-chromium.md) with a stopped web server.

**Test.** tests/browser/websocket_pool_test.js has a `todo` test with a model of that backoff.
