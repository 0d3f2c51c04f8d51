# Idle connections kept an RTMP encoder out

Found by the project's own review, and recorded as limits of 0.4.0. Eight connections without a key excluded every encoder, and a connection within 10 ms of another was refused.

**Cause.** libavformat blocks a thread for each client, and closes its listener after each connection.

**Fix.** One non-blocking listener serves all clients. Those without the key have 10 s, 64 kB and 256 slots, of which the address with the most connections loses its oldest. Encoders with the key have their own slots.

My first version evicted the connection that had made the least progress. That is always the newcomer once 256 others have finished their handshakes, so it brought the fault back.

**Cost.** A flood from the encoder's own address, or from over 256 addresses, can still end a handshake if it opens 256 connections within the encoder's few round trips.

**Test.** `test_idle_connections_neither_exclude_nor_displace_an_encoder` and `test_accepts_simultaneous_connections`.
