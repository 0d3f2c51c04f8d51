# A flood of handshakes delays browsers at the same address

Found by an independent test of access. One address can no longer exclude browsers at others.

**Cause.** A seeder spends a bounded share of its cap on sessions that have shown no token, and divides it by address.

**Open.** The token arrives only after the QUIC handshake. Before that, a browser and a flood at its address send the
same kind of packets, so any bound on the flood also applies to the browser. No bound would break the cap.

**Test.** `WebTransportTest.KnownIssueFloodOfHandshakesDelaysABrowser`.

The bound was checked against the test: its 50 flooding clients and its browser run the same code from one address, and differ only in their order of arrival. A page cannot mark its handshake, because
the token and the URL's path travel only after it. Any order of service therefore gives the browser the same chance as each of the others. A Retry excludes only forged addresses.
