# The CPU time of a browser's join

A session cost 660 us and 47 kB in version 0.3.0, and a fan opened up to 14. The target was a quarter of that for each fan.

Figures are from `bench/joins.py`, on real processes on one busy Emerald Rapids virtual machine. A join includes about nine Hellos, which alone
cost 100 to 120 us. With a ClientHello of two packets, as browsers send it, the starting point was 840 us.

## The roofline

A TLS 1.3 server must generate a key share, compute the shared secret and sign once. In a hot loop, in us:

| | Nettle, under GnuTLS | libsodium | OpenSSL 3.0 |
| --- | --- | --- | --- |
| X25519 key share | 38 | 47 | 62 |
| X25519 shared secret | 82 | 50 | 54 |
| ECDSA P-256 signature | | | 33 |

The best of each add up to 121 us. In a seeder, whose caches are cold, the same three take 165 us. Hashing takes 20 us more, and the kernel about 40 for the
further packets, so a session cannot cost much less than 225 us.

## Each change alone

Medians and ranges of three or four alternating runs, in us per join. Rows are comparable only within their own series.

| change | before | after | kept |
| --- | --- | --- | --- |
| OpenSSL signs, through `gnutls_privkey_import_ext4` | 840 (827 to 858) | 817 (793 to 831) | yes |
| libsodium computes the shared secret | 504 (370 to 524) | 452 (325 to 472) | yes |
| The flat connection instead of ngtcp2's, with the TLS session freed at Finished (separate runs) | 799 and 50 kB | 508 and 13 kB | yes |
| One signing context for all handshakes | 447 (391 to 452) | 452 (325 to 472) | no |
| libsodium also computes the key share, to keep one library in the cache | 452 | 453 (325 to 464) | no |
| One signature algorithm and no tickets in the priority string | 452 | 448 (393 to 472) | no |

I expected 150 us from the first two, from the loops' figures. OpenSSL's signature takes 55 to 60 us in the seeder rather than 33, probably because it scans a large table that is not
in the cache.

What remains above the roofline is GnuTLS's own code (54 us) and its allocations (about 45 us). A handshake written here would save most of that, a quarter of a session, but it would
replace a reviewed TLS state machine. Debian has no picotls. Reusing a key share would save 50 us and weaken forward secrecy. Neither was built.

## WebSocket

The first measurement completed 117 of 1,200 joins, with 85% of the core in libcrypto. The context took its groups from the system's OpenSSL configuration, which put
P-384 first, and OpenSSL 3.0 has only generic code for that curve. Any client could also have chosen it, or P-521. With X25519 and P-256 only, as for QUIC, a join takes 765 us and 4.8 kB
of the process's memory. Of that, 320 us are in libcrypto and 120 in libc.

## In the simulator

`TransportCostModel` adds a browser's measured difference from a native viewer to the simulated seeder's CPU time. Running QUIC and TCP in the simulator would have cost
far more than a million viewers allow. The two costs of traffic come from the clean and the match's links, which have about the same packets but 54 and 115 acknowledgements a second.
