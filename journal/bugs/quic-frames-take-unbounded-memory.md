# A client without a token could take unbounded memory with QUIC frames

Found by a test that sends arbitrary frames to the WebTransport server. Malformed frames all closed the session. But each
packet from a new source address took 340 bytes until the session ended, 13.6 MB for 40,000 packets. PATH_CHALLENGE frames
took 2.4 MB, and stream data with gaps 0.5 MB.

**Cause.** Flow control bounds only stream bytes, and not ngtcp2's other state.

**Fix.** Each connection counts what ngtcp2 allocates. A session is closed above 128 kB without a token, or 2 MB with one;
honest ones in the tests take 27 and 80 kB. A limit on address changes would have covered only one of the three.

**Test.** `QuicFrameTest`, and the fuzz target `quic`. The first version of their client masked headers with the wrong key,
so the server discarded its packets and the flood test passed. The malformed frames showed that.
