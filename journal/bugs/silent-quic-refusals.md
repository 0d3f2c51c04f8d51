# QUIC clients got no answer, or a session without media

Found by an independent test (`unknown_quic_version_gets_no_answer`), and a lead of it.

**Cause.** A packet of another version was dropped as damaged. A client with a legal `max_udp_payload_size` of 1,200 got a session, in which each media packet was dropped as too large.

**Fix.** The first gets Version Negotiation from the unauthenticated share, and the second `CONNECTION_REFUSED`, so that it can use WebSocket. A media packet cannot be split, because it is the unit that is hashed.

**Cost.** None.

**Test.** `WebTransportTest.AnswersOnlyAFullSizedPacketOfAnotherVersionWithItsOwnVersion` and `TransportParametersTest`.
