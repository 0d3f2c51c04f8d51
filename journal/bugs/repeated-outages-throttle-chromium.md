# Repeated outages delay Chromium's return

**Open.** Found by a tester of 0.4.1, and present before its changes to the transports.

**Symptom.** Chromium without WebSocket had link outages of 8 s, with 6 s of playback between them. With 12 seeders, the fifth to eighth outage took 11 to 53 s to recover from. With 24, the third took over 110 s.
Firefox, WebSocket, six seeders and outages of 3 s all recovered within 3.5 s.

**Cause.** About 1 s into an outage, the viewer probes other seeders. `HandshakeLimiter` asks for no link check then, because no session has ended yet, so it begins five or six handshakes. All fail, and Chromium remembers
them for 5 minutes.

**No fix was tried.** A link check before the second handshake on a silent link should help, but it must not delay a failover after the loss of a site.

**Test.** The expected failure "a silent link gets at most one handshake before a link check" in `tests/browser/handshake_limiter_test.js`.
