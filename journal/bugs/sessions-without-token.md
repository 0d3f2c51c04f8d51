# Clients without a token kept browsers out

Found by an independent test of the pages (`sessions_without_token_exclude_browsers`,
`replayed_hello_keeps_session_without_token`). 500 handshakes a second excluded a browser for 25 s, and one recorded
Hello kept a session for ever.

**Cause.** A full table refused newcomers, and all handshakes shared 2% of the cap in the order of arrival. A Welcome
counted as proof of a token, although anybody can replay a Hello.

**Fix.** A newcomer that has proved its address replaces the oldest session without a connection, of the address that
has the most. That also covers browsers that wait for capacity. Frequent addresses leave half of the 2% bucket to the
others. A Hello for WebTransport says so under its MAC, and sessions take no other, so only Hellos that TLS has hidden
count.

**Cost.** Nothing tells a browser from a flood at the same address before its Hello, so all those handshakes must be
answered. They may now take another 25% of the cap while no media waits. Counting only a connection as proof was
rejected, because it would close the spare sessions that make a failover quick.

**Test.** `WebTransportTest.FullServerReplacesOnlyASessionWithoutAConnectionOfTheBusiestAddress`,
`OneAddressCannotUseUpTheBudgetForHandshakes`, `DiscardsAHelloThatWasMadeForPlainUdp` and `TransportBudgetTest`.
