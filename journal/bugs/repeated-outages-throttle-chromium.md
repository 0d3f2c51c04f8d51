# Repeated outages delay Chromium's return

Found by a tester of 0.4.1, and present before its changes to the transports.

**Symptom.** Chromium without WebSocket had link outages of 8 s, with 6 s of playback between them. With 12 seeders, the fifth to eighth outage took 11 to 53 s to recover from. With 24, the third took over 110 s.
Firefox, WebSocket, six seeders and outages of 3 s all recovered within 3.5 s.

**Cause.** About 1 s into an outage, the viewer probes other seeders. `HandshakeLimiter` asks for no link check then, because no session has ended yet, so it begins five or six handshakes. All fail, and Chromium remembers
them for 5 minutes.

**Fix.** Once no seeder has answered for 400 ms, only one handshake may be pending until the page's web server has answered a link check, and none after a failed check. Requiring the check for the first handshake too would stop a page
whose web server was lost together with its site. A page that has never had an answer is not affected.

**Result.** These are the seconds from the link's return to the next played segment, for successive outages with 24 real seeders, one run each. In the second kind, link checks wait instead of failing.

| link checks | before | after |
| --- | --- | --- |
| fail | 0.8, 2.6, 9.4, 11.7, and the run ended | 0.6, 0.6, 0.6, 0.8, 0.6, 0.8, 1.3, 2.1 |
| wait | 1.0, 1.6, 0.6, 8.6, 3.3, 1.9, 4.4, 5.7 | 0.8, 1.0, 0.4, 0.6, 1.0, 0.6, 0.4, 0.4 |

Each outage can still cost one failure, so more than about ten in 5 minutes will delay Chromium again.

**Tests.** "a silent link gets at most one handshake before a link check" and "silent seeders get all handshakes once the web server has answered" in `tests/browser/handshake_limiter_test.js`.

**A regression of that fix.** A tester stopped the web server and restarted the seeders. The failed link check then forbade every handshake for as long as the web server was down, where the page used to try after 25 s. It does so again
("a web server that stays down delays a handshake by 25 s").
