# Any reply authenticated a session

Found by an independent test (`lease_reply_authenticates_session_without_token`). One address without a token held all WebTransport sessions, and Chromium at another played nothing.

**Cause.** The transports guessed from a reply's type whether the client had a token. A plain datagram from the session's socket is answered inside the session, so a refused LeaseRequest or a recorded Hello or query passed for one.

**Fix.** The server calls `SessionRegistry::authenticate_session` after it has verified a Hello that was made for a session, or a Request. A list of the types that count would have left the recorded Hello. The call also names the token, so that [one token cannot hold all sessions](../token-shares.md).

**Cost.** One hash lookup for each Request, while a thread has sessions. A full thread has up to an eighth more WebTransport sessions, and keeps an eighth of its WebSocket sessions for handshakes.

**Test.** `WebTransportFloodTest`, `WebTransportTest.OnlyTheServersCheckKeepsASessionOpen` and `TokenThatHoldsAllSessionsLosesItsLatestToAnotherToken`.
