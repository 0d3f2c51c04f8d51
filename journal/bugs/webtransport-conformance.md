# WebTransport sessions after reordering, rebinding and restarts

All figures are single runs of real processes with Chromium.

| fault | cause | fix | before | after |
| --- | --- | --- | --- | --- |
| The halves of a ClientHello are exchanged, at 20 ms | `NGTCP2_ERR_RETRY` only closed the connection. | Send the Retry. | 367 ms | 70 ms |
| A NAT gives a fan's former port to another fan | The seeder knew a session by its first address. | A migrated session yields that address, and the viewer's connection moves by a Challenge. | 29 s lost | 45 of 45 segments |
| Containers are recreated | The reset key depended on the host name. | It depends on the advertised or listening address. | 7 s lost | none |

A session moves only to an address that ngtcp2 has validated, because its current path may be forged. It moves only when another client takes the old
address, so a usual rebinding still costs no round trip. If the validation is incomplete, the old session is closed, and its browser reconnects.

One reset key for the whole pool would let any seeder reset the sessions of another (RFC 9000, Section 21.11). A seeder that listens on a wildcard
address without `--advertise` therefore still uses its host name.

The HTTP/3 acceptor now checks reserved frames and settings, push IDs, the QPACK streams, pseudo-headers and the datagram prefix. It still ignores what
follows a request's HEADERS, and the order and repetition of fields. The current draft also requires `reset_stream_at`, which ngtcp2 1.11 lacks. Safari was not tried.
