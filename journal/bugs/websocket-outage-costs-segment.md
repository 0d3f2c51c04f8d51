# An outage of 2.4 s costs a WebSocket viewer a segment (open)

A tester found that a 2.4 s outage of a link of 50 Mbit/s and 40 ms cost a segment in 4 of 20 outages over WebSocket, and in none over UDP. Outages of 1.5 to 2 s cost none of 29. 0.4.0 has it.

**Cause.** TCP's retransmission timeout starts at about 240 ms and doubles, so a connection retries 0.24, 0.72, 1.68 and 3.6 s after its first lost packet. A segment has 3 to 4 s. The viewer's copies and polls put
a packet on every connection early in the outage, so all of them are silent for up to a second after it. This is inferred from Linux's constants, not from a capture. The model of TCP shows the same skips once it has that backoff.

**Attempt.** Linear timeouts for thin streams (`net.ipv4.tcp_thin_linear_timeouts`) at both ends gave 4 skips in 24 outages on real processes, against 12 in a simultaneous run without them. That is no fix, since a connection with a burst
in flight is not thin, and a browser cannot set the option. It was not kept, because its effect behind a long queue was not measured. `TCP_RTO_MAX_MS` needs Linux 6.15.

Not tried: leaving one connection unused during an outage, or opening a new one every few hundred milliseconds. Either costs a pool handshakes or sessions whenever many viewers lose their links together.

**Test.** `ReliableLimitsTest.KnownIssueOutageBeyondTheThirdRetransmissionCostsASegment` is an expected failure.
