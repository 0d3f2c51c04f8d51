# One address's TLS handshakes kept out all others

Found by an independent test (`websocket_handshakes_exclude_other_addresses`). Behind 0.8 Mbit/s of ClientHellos, no WebSocket viewer started in 25 s.

**Cause.** The listener served handshakes oldest first, whatever their address.

**Fix.** It shares `HandshakeClassifier` with QUIC, and an address's excess comes last. Within that class it serves answered handshakes and then the newest, because the oldest are about to time out. Viewers now started within 1 s.

**Cost.** None was measured.

**Test.** `WebSocketListenerTest.HandshakeOfAnotherAddressPassesAFlood`.
