# Firefox returns late over WebSocket

Found by an independent test (`clients4_firefox_websocket_returns_late`), and present in 0.4.0. After 5 minutes without a route, six pages played again after 1.3, 6.0, 6.5, 10.2, 15.0 and 15.2 s.

**Open.** It is not traced, and no fix was tried. The likely cause is Firefox's backoff for each host after failed connections. A link check before each connection, as in `HandshakeLimiter`, would avoid those failures,
but that check has already caused one [regression](repeated-outages-throttle-chromium.md) with a stopped web server.
