# Any client could exhaust an HTTP listener

Found by an independent test of the outputs (`cdn_origin_buffers_requests_without_limit`,
`slow_http_requests_occupy_all_threads`, `slow_http_request_blocks_exit`, `stalled_hls_players_block_all_http_players`).
24 MiB of header lines took 448 MiB, four slow clients silenced `/health`, and one blocked the exit.

**Cause.** cpp-httplib 0.11 gives each connection a thread, limits single reads instead of requests, and does not limit
the header section.

**Fix.** One server on Boost.Beast and Asio serves all listeners. A header section has 32 KiB and 10 s. A full table
replaces a connection instead of refusing the new one, first among those that are not being served and from the address
with the most. It also answers pipelined requests and half-closed clients, which were lost.

**Cost.** Boost is a build dependency. Responses that wait for data are polled every 5 ms.

**Test.** `HttpServerTest`.
