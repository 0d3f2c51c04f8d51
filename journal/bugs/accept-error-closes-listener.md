# One `accept` error closed an HTTP listener

Found by an independent test of the outputs (`accept_error_closes_http_listener`). The process ran on, and logged
nothing.

**Cause.** cpp-httplib closes its listener after any error but three.

**Fix.** Every error is retried after 50 ms.

**Test.** `HttpServerTest.AcceptsAgainAfterAnError`.
