# The seeder's QUIC data path

## Problem

With 8cdb8fd, a seeder core served 770 to 860 browsers on the match's links, against over 5,000 native viewers, and a session took 47 kB. ngtcp2 took a fifth of the
time, mostly in cache misses on state that a sender of unreliable datagrams does not need. The seeder also wrote to ngtcp2's private structures.

All figures are from real processes on one Emerald Rapids virtual machine that other work kept busy, with six seeders on one core
(`bench/capacity.py`). Runs of one executable differ by up to 20%. Times are microseconds per viewer-second, from `perf`. No physical network card was measured.

## Which part stays with ngtcp2

| option | verdict |
| --- | --- |
| A flat path beside ngtcp2, for the common frames | The prototype. It copies packet numbers and keys to and from private structures, has two duplicate filters, and keeps all the memory. |
| ngtcp2 until the session is established, then a handover | Not built. The public interface exports neither packet numbers nor stream offsets nor unacknowledged frames. |
| ngtcp2 for Initial and Handshake packets only | Not built. Without 1-RTT keys it neither completes the handshake nor releases the peer's parameters, and two senders would share one amplification limit. |
| **One own connection for all three packet number spaces** | Chosen. Streams need reassembly and retransmission anyway, and the handshake adds about 250 lines to those. |

The price is about 2,000 lines of protocol code that anyone can reach without a token. TLS, the ciphers, transport parameters and Retry tokens remain with libraries. The client
in `load` and in the tests remains ngtcp2, as an independent check. Memory is bounded by construction, so the counting allocator and its two limits are gone.
QUIC version 2 is no longer accepted.

## What each step gained

One run per cell, with Chromium's acknowledgements: 52 a second on clean links, and 115 on the match's.

| step | evidence | viewers per core, clean | match |
| --- | --- | --- | --- |
| 8cdb8fd, at 127 acknowledgements | | | 822 |
| The flat connection, first version | `send_datagrams` took 30% of the core. | 1,175 | 952 |
| `std::copy_n` for `std::ranges::copy`, which GCC 12 compiles to a loop over bytes here | | 1,885 | 1,350 |
| Prefetching the sessions of a received batch, and one clock reading for it | User time outside the cipher fell from 252 to 211. | | 1,402 |
| `MSG_ZEROCOPY` from reused slots | Sending and freeing fell from 136 to 78. | 2,428 | 1,615 |
| Shared frames, with nonces and headers prepared ahead | The cipher, the copy and the QUIC code fell from 183 to 156. | 2,122 to 2,290, in a later pair | |
| ACK_FREQUENCY, for Firefox | It sends 8 packets a second instead of about 110, which takes 30 in the kernel instead of about 210. | | 1,758 |

Firefox gains less than that suggests. Its messages of ten packets make 56 sends a second, which take 206.

A veth copies a `MSG_ZEROCOPY` message, and `splice` reports no completion after which ciphertext could be overwritten. The default therefore copies there.

### Encrypting from shared packets

A DATAGRAM frame puts two bytes before the packet, and the cipher needs one contiguous plaintext. In a loop with a constant nonce and header, the medians of 15 rounds were:

| ns per packet | source in the L2 cache | 32 MB of source |
| --- | --- | --- |
| Direct | 106 | 160 |
| Copied to a buffer in the L1 cache | 122 | 206 |
| The library's scatter interface | 133 | 210 |
| Copied to the output, and encrypted in place | 143 | 227 |

I took the second row at first, since 16 ns is 1% of a viewer. In the seeder, the samples were instead on loads that follow the cipher's masked stores, or on its masked
loads of a fresh nonce. Those defeat store forwarding, so each packet waited until the previous one had reached a cold output buffer.

| attempt | result |
| --- | --- |
| Writing the nonce in place | The stall moved into the library's load of it. |
| Shared frames, with all headers written to the output first | No gain: 2,126 and 2,244 against 2,194 and 2,267. The stall moved to the load of the next header, which the previous packet's last masked store covers. |
| The same, with the headers in their own array until the end | 2,290 against 2,122. Kept. |
| And `prefetchw` of the next packet's output | 2,292. Dropped. |

## Receiving

The kernel takes 1.9 us for each acknowledgement, which is a third of all time on the match's links. Two prototypes used an eBPF program to copy short QUIC packets into
a BPF ring buffer, which the seeder read without a system call. One run each, on the match's links:

| path | softirq | `recvmmsg` | viewers per core |
| --- | --- | --- | --- |
| UDP socket | 121 | 95 | 1,534, and 1,615 in an earlier run |
| Socket filter | 144 | 10 | 1,797 |
| tc ingress, one program for each of the six seeders | 114 | 11 | 1,761 |

I expected tc to halve the softirq time, since it skips IP and UDP. It saved almost none. Both gain 10 to 15%, and neither was kept. They need `CAP_BPF` in a process that parses packets
from anyone. tc also bypasses the firewall, and the filter makes each packet count as a drop of the socket. AF_XDP was not tried: it binds a socket to a queue of the card, and a session's thread is chosen by its connection ID.

| other idea | result | why not |
| --- | --- | --- |
| A `max_ack_delay` of 500 ms instead of 25, so that the seeder's acknowledgements join its bursts | 14.7 messages instead of 20.4, and 1,646 viewers | The client adds it to its probe timeout, so a lost `CONNECT` would delay a join by that much. |
| Discarding short packets unread | Not built. | Size does not tell an acknowledgement from a request, a probe or a close. |

## A last profile

With Chromium's acknowledgements on the match's links, the cipher took 123 us for media, and no other function in the process took over 15. The machine was loaded, so
one process changed its variant every second, and the samples were sorted by their time. The other categories then agreed within 8%.

| attempt | cipher and its loop, us | |
| --- | --- | --- |
| None | 141 | |
| Prefetching the source, two packets ahead | 148 | |
| And the output | 136 | The time only moved to the prefetches. |
| The source, and non-temporal stores from a hot buffer | 164 | Nothing else became faster from the cleaner cache. |

A heap in huge pages, for three of the six seeders, changed their user time by 1%. None of these was kept.

One design remains unbuilt. The seeder could give an established session a marked connection ID, so that the stateless steering program, which needs no privilege,
discards most of its short packets. That would save up to 175 us, by the profile, and still miss the target. It would also discard probes and closes, and a client takes lost probes for a dead path.

## Result

Medians and ranges of three alternating runs of e2c9cae, with `--backend zero-copy`:

| case | viewers per core | ratio | target | skipped |
| --- | --- | --- | --- | --- |
| `--systems braidcast-match --load-arguments=--webtransport`, 8cdb8fd, 67% busy | 837 (786 to 849) | | | 0 of 28,578 |
| The same with the flat connection, 67% busy | 1,483 (1,409 to 1,505) | 1.8 | 2.5 | 0 of 50,702 |
| The same in an earlier series, 82% busy | 1,486 (1,359 to 1,524) | | | 2,124 of 61,426 |
| `--systems chromium-clean`, one thread, 150 viewers | 703 (689 to 814) | | | 0 of 7,560 |
| Eight threads, 1,200 viewers | 812 (793 to 1,057) | 9.2 | 7 | 0 of 58,139 |

The skips at 82% were not traced; seeders admit no new viewer above 80%. The threads were only a fifth busy, for lack of cores for more viewers. That comparison shows no contention, but says little about full load.

**The target of 2.5 is missed.** It allows 480 us, and a profile gave 640: 232 for receiving in the kernel, 136 for the cipher, 112 for the seeder and its timers, 71 for sending, 65 for the QUIC code and
20 for wakeups. The two rejected options together would save about 120.

A saturated loop that only encrypts, sends and receives took 158 and 228 us at 50 and 120 acknowledgements. With a native viewer's 50 and 68 us of user time, the roofline is 4,800 and 3,400 viewers.
Chromium's 2,290 and 1,615 are 48% of it, against a target of 70%. Six paced seeders pay about twice as much as the loop for the same cipher and system calls, probably because their caches are cold.

A session takes 4.9 kB of heap in the tunnel, or 11 kB with OpenSSL's contexts. In `bench/joins.py`, 200, 600 and 1,200 joins added 8.4, 11.5 and 16.2 MB of resident memory, which is 7.8 kB for each further join.
I first blamed that benchmark's mean of 13 kB on aligned allocations. Without the alignment it was the same.

## Figures of version 0.4.0

docs/performance.md has the figures of bc77d482, from a Zen 3 virtual machine that ran nothing else. The targets are missed, except for native viewers on clean links.

| target | measured |
| --- | --- |
| WebTransport on the match's links: 2.5 times 8cdb8fd | 1.28, against 1.8 on Emerald Rapids |
| Chromium against nginx: 1.5 times on clean links, and 2 on the match's | 1.29 and 1.21 |
| WebSocket: as many as nginx | 0.96 and 0.93, with overlapping ranges; 0.38% skipped on the match's links, against 0.08% |
| Native viewers lose at most 4.5% | 3.9% on clean links, which meets it, and 5.6% on the match's |

I had expected a quiet machine to raise the ratio of 1.8. It fell instead, on another processor. Zen 3 lacks AVX-512, so intel-ipsec-mb uses its 128-bit code there, and all profiling
had been done on Emerald Rapids. User time fell from 0.73 to 0.47 ms per viewer-second on the match's links, and the rest only from 0.71 to 0.66. Zen 3 was not profiled. A cipher with 256-bit VAES is the first thing to try.

A first series, of 052c8390, was spoiled: after its first run, the machine's cores waited for the host for 314 to 809 s per run. The later series record the stolen time of each measurement, which was at most 5 s.

| viewers per core, and the share skipped | 8cdb8fd | 052c8390 |
| --- | --- | --- |
| WebTransport, clean | 816, 0%; 442, 50%; 544, 24% | 987, 0%; 675, 35%; 878, 3% |
| WebTransport, match | 663, 0.5%; 417, 47%; 411, 46% | 976, 0%; 501, 42%; 694, 8% |
| Native, clean | 7,383, 0%; 3,059, 49%; 4,650, 10% | 6,177, 0%; 3,550, 27%; 4,977, 0% |
| Native, match | 5,631, 0%; 1,841, 63%; 2,614, 38% | 2,818, 19%; 3,636, 0%; 3,518, 0.2% |

Without stolen time, a series with 5,000, 5,155 and 6,148 native viewers gave 7,160, 8,540 and 7,057, and its last run skipped 10% with the core 78% busy. Three more runs of each version with 6,148
skipped nothing. The reasons of those skips had not been saved. The baseline e894853 produced no executable on that machine, and its build's log had not been saved either, so it was not measured again.

## Native viewers

A profile showed cache misses in `receive_request` that 8cdb8fd does not have. Wire version 4 had moved the connection ID, and `prefetch_connections` still read the old offset, so it prefetched nothing.
That cost about 2 us of 130, and is fixed. Before the fix, three alternating runs on clean links gave 6,109 (5,938 to 7,551) against 7,336 (6,909 to 7,590) for 8cdb8fd.
After it, they gave 7,513 (7,481 to 7,692) against 7,437 (6,619 to 8,297), or 4.7% less by process time. The smaller packets explain up to 4.5%. Both series vary by more than that, and by more than the fix can gain.

## Checks

- Chromium and Firefox pass the browser tests, with kills, outages and restarts at 10% loss. Firefox 140 played 19 segments in 20 s.
- aioquic carried a page's four sessions for 30 s, with 80 key updates and changes of the connection ID. It played 31 segments, skipped none and lost no session.
- The unit tests pass under QEMU as a Haswell, which has no VAES, and as a Nehalem, which takes the OpenSSL code that Arm takes. No Arm processor was tried.
- The fuzz targets `quic` and `quic_initial` ran 147,000 and 929,000 inputs without a finding.

A review found that a message which the kernel refuses may still take a `MSG_ZEROCOPY` ID. Slots would then have been reused one message early. The arena now reads the completions after each refusal.

## Independent review

A model that wrote none of it read the server's side of src/webtransport at 87e771b3 against RFC 9000 and RFC 9001. It did not read the client, the certificates or the
`MSG_ZEROCOPY` arena. It found no access out of bounds, no reuse of a nonce, no unbounded memory, and no way to exceed the amplification limit.
None of the inputs below was run, so their effects are derived from the code, not measured.

### Defects

| where | input | effect | state |
| --- | --- | --- | --- |
| reliable_frames.cpp:44, quic_frames.cpp:133 | No token. The client elicits 1,500 packets, and leaves 60 `NEW_CONNECTION_ID` frames unacknowledged by retiring IDs. It then repeats an ACK of 730 ranges, all below each frame's latest transmission and above its two earlier ones. A `max_ack_delay` of 16 s postpones the probe timeout. | Each packet causes 120 searches of all ranges. | Fixed. The newest 32 ranges are decoded once and bisected. A packet of 290 ACK frames had the same effect, so only the first counts. |
| webtransport_server.cpp:177, quic_connection.cpp:221 | A valid token, and any number of 38-byte packets with a `PATH_CHALLENGE`. | Each gets 1,200 bytes as `kAuthenticated`, which no grant limits and media waits for. About 5% of a thread's upload cap as input uses all of it. Without a token, the session becomes `kExcess` after 8 kB. | Fixed, by a rate limit on all padded packets. Alternating between two addresses elicited them too, which the review had missed. |
| packet_keys.cpp:143, quic_connection.cpp:98 | No token. Each packet has the next key phase. | Each derives two keys and allocates twice. RFC 9001, Section 6.2 lets a server refuse an update before it has acknowledged the previous one. | Fixed, by 100 ms between updates. The RFC's rule would not do: a `STREAM` frame elicits that acknowledgement at once. |
| packet_keys.cpp:161, http3_framing.cpp:48 | A valid token, and 2^31 packets whose numbers each rise by 2^31. | The number reached 2^62, and its acknowledgement shifted by over 63 bits, in a loop that may not end. | Fixed in e671a957. |

Four departures from the RFCs harm only the client that causes them:

- packet_keys.cpp:142 discards a packet with a new key and an old number, where RFC 9001, Section 6.4 requires `KEY_UPDATE_ERROR`.
- connection_ids.cpp:28 accepts the retirement of an ID that is queued but unsent, where RFC 9000, Section 19.16 requires `PROTOCOL_VIOLATION`.
- quic_packets.cpp:51 treats an invalid Retry token as none, where Section 8.1.2 recommends `INVALID_TOKEN`.
- quic_connection.cpp:181 repeats the first flight for each repeated ClientHello, where RFC 9002, Section 6.2.3 permits a limited number. The amplification limit and the budget still apply.

### What is sound

| topic | what was checked |
| --- | --- |
| Bounds | The size checks before the sample and the 1,500-byte buffer, every read of `FrameReader`, the validated ranges that `has_number` reads again, the 64-byte header, and the batch's count and size in `send_datagrams`. |
| Integers | Offsets are below 2^62 before any sum. ACK ranges cannot underflow. ngtcp2 limits `ack_delay_exponent` to 20 and `max_ack_delay` to 2^14 ms, and the backoff's shift is at most 16. |
| Nonces | Only `PacketEncryptor` has the counter, a key update keeps it, and `install_keys` never replaces an encryptor. A dropped packet uses up its number. |
| Key updates | The state changes only after authentication. The next key is derived ahead. The server starts an update only after an acknowledgement and the peer's last response. |
| The cipher's limits | Each sender reserves its uses, one is left for the close, and `encrypt_packets` throws beyond 2^23. Forgeries are counted across keys. |
| Duplicates | `ReceivedPackets` rejects whatever precedes its 16 ranges, before any frame is read. |
| Amplification | The handshake, path frames, datagrams and the close all respect the budget. A probe from another address gets three times its own size. A stateless reset is smaller than its cause. |
| Migration | Only the highest non-probing packet moves the path, and none during the handshake. Each move resets the budget and the challenges, and a failure returns to the validated address. |
| Stateless resets | The secret differs between seeders. Threads share it, but an ID's first byte selects the thread, so no thread reveals the token of another's session. |
| Memory | Streams and each TLS level buffer 16 kB, which take 32 kB with gaps. There are at most 17 streams, 4 early packets, 64 control frames and two IDs of each side. |
