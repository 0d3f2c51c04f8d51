# The audience report called a lossy link slow

Recorded as a known issue. For any skip with the reason `congestion`, `audience-report` said that the fan's link was slower than the stream.

**Cause.** The reason shows only a low rate. Over UDP, loss lowers the rate that TCP-friendly control allows. Over WebSocket, it is the delivered rate, which also falls while TCP retransmits or a seeder stalls.

**Fix.** Measured loss and round trip come first. Otherwise the reason gives the cause `link` only over UDP and WebTransport, with a finding that names each possibility. Over WebSocket the cause is `unknown`.
The viewer's reason is unchanged, so logs of 0.4.0 get the same correction.

**Cost.** A WebSocket link that really is slow, and has a round trip under 500 ms, is `unknown` too.

**Test.** `AudienceReportTest.CongestionOverWebSocketIsNoEvidenceOfASlowLink`.
