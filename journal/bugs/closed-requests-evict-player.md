# Closed playlist requests displaced a player

Found by an independent test of the fixed outputs (`closed_playlist_requests_evict_player`). The new HTTP server had
caused this.

**Cause.** A request that waited for the first playlist counted as served for 30 s, although its client had gone.

**Fix.** Once its client has closed, it is displaced first, and ends after 2 s.

**Test.** `HttpServerTest.EndsAWaitingRequestWhoseClientHasClosed`.
