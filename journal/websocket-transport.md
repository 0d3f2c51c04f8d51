# The WebSocket transport

The transport works, but the viewer still schedules it as UDP, and the seeder can exceed its cap. The last three sections describe unfinished
work on those two problems, which is not part of the product.

## Decisions

| question | decision | reason |
| --- | --- | --- |
| How does the core know a reliable path? | `Endpoint` has a transport. | One viewer holds paths of both kinds, and a TCP client cannot collide with a UDP client of the same address. |
| How does a viewer learn a URL? | From an extension of the signed member record. | Any seeder can forward it, and none can alter it. A name's endpoint is its hash, so a bootstrap URL and a record name one candidate. |
| Who does TLS? | OpenSSL does the handshake and is then freed. `TlsRecords` protects the records of TLS 1.2 and 1.3 with AES-128-GCM. | A burst is gathered, encrypted in place and sent in one write, and an idle session has no buffers. `SSL_write` and kernel TLS were not measured. |
| Where does a slow client's media wait? | As jobs in `SendScheduler`, while its socket has 8 kB unsent. | Jobs can be canceled. One `TCP_INFO` per burst gives that size, and the headers and retransmissions for the cap. |

A join takes 831 us and 4.8 kB (`bench/joins.py`, median of three). In single runs of `bench/capacity.py`, a core served 1,125 viewers on clean
links and 624 on the match's, against about 1,500 and 1,300 for nginx. The path has not been profiled. Its cipher is OpenSSL 3.0's, without VAES;
`AesGcm` has the same interface and is the first thing to try.

The new field gave `Endpoint` a padding byte, which made UDP viewers reject Welcomes until it was removed. The WebSocket tests did not show that.

## The cap

Charging retransmissions at a connection's next burst does not keep each second within the cap. With 20 viewers at 10% loss, the audit captured
14.3 to 15.0 Mbit in 1 s under a cap of 14, because TCP sends bytes in another second than the one in which they are charged.

An untested remedy lowers the send and grant rates by the sessions' unsent bytes plus twice the root of the sum of their squared burst sizes, per
second. It is a statistical margin and no proof.

## A scheduler for reliable paths

The prototype replaces the link model by a delivery rate over 2.4 s. It sends requests two round trips ahead and without copies, and gives each
range to the sender that is least behind, within a window of six round trips plus 300 ms. It polls a silent connection, and moves its job after
40% of the remaining time.

These are single 45 s runs of real processes on a busy machine. Seeders used BBR and viewers Reno. The stream was 4 Mbit/s, and the links
20 Mbit/s unless stated. Of eight seeders, one was killed and one paused for 6 s. Skips include late starts.

| link | UDP's scheduler: skipped; wire bytes per media byte | prototype |
| --- | --- | --- |
| 0%, 30 ms | 0 of 351; 1.08 | 0 of 350; 1.08 |
| 5%, 150 ms | 50 of 1,220; 1.19 | 0 of 1,264; 1.14 |
| 10%, 300 ms | 1,044 of 1,188; 1.51 | 419 of 1,190; 0.88 |
| 3 Mbit/s, 30 ms | 275 of 308 | 161 of 316 |
| 2 Mbit/s, 1%, 100 ms | 301 of 302 | 256 of 318 |

| change to the prototype, at 10% and 300 ms | skipped |
| --- | --- |
| None | 35% |
| Ranges of 12 packets instead of 54 | 39% |
| Eight senders | 22% |
| Almost no segment given up, and a window of 12 round trips | 13% |
| That, with eight senders | 9% |
| and ranges of 12 | 18% |
| and ranges of 12, with a higher penalty for overdue packets | 18% |
| and ranges of 12, with no early requests | 13% |

- Small ranges were expected to help, because continuous traffic lets TCP detect a lost retransmission without a timeout. They did not.
- Most skips were segments that the viewer gave up, while it used less than the stream's rate. The delivery rate seems to take TCP's recovery for a slow link.
- Late starts were 30 of the best run's 74 skips.
- On the slow links, a window of two round trips lowered the skips from 51% to 43% and from 81% to 75%. Starting segments without the 15% margin raised them to 63% and 86%.

## The simulator

A model of TCP over the simulated network was begun. No viewer starts over it, and the cause is unknown. It also lacks the seeder's
`resume_connection` and a reset at the end of a process.
