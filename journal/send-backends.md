# Send backends

A copy of each burst, with its page allocation, zeroing and freeing, is a third of a seeder's time: 62 of 187 us per
viewer-second. Figures are from real processes, with `bench/capacity.py --backend`. [seeder-cost.md](seeder-cost.md) has
the machines and the final comparison.

| backend | chosen for | why |
| --- | --- | --- |
| `MSG_ZEROCOPY` from huge pages | network cards, by default | It is the fastest, needs no privilege, and passes the firewall. |
| `vmsplice` and `splice` | loopback and veth, by default | The kernel copies `MSG_ZEROCOPY` pages there, but not spliced ones. |
| copy | short or scattered bursts, and any failure | |
| `PACKET_TX_RING` | off | It saves the UDP and IP layers, and spends that on its own copy. |

## `MSG_ZEROCOPY`

Earlier measurements had rejected it. They used bursts of 26 packets and a veth, where the sending core copies anyway.
With 52 packets it replaces 62 us of copying by 21 us of pinning and completions.

- **The automatic mode never worked at first.** A seeder's socket has `SO_TIMESTAMP`, so a completion's first control
  message is a time, which the code read as the result. The unit test's socket had no timestamps. A profile showed it: the
  seeder kept pinning on a veth, and spent 90 us freeing the receivers' pages. That gave 4,147 and 4,038 viewers per core,
  against 5,344 with plain copies. Fixed in 6768425.
- **Lifetime.** The arena first waited until no message was outstanding before it was reused. It now discards its pages
  and takes new ones, which also covers `splice`, where there are no completions.
- **Repairs.** On `match` links, a range behind scattered repairs was copied whole, for 15 us. I expected to gain by
  gathering the repairs in the arena, but that fills it ten times as fast, and new pages then cost 10 us (huge) or 19 us
  (small). Pinning every run, with consecutive parts adjacent in memory, is ac297e2. In two alternating pairs it gave 4,860
  and 5,835 against 4,824 and 5,624, and with `splice` 5,018 and 5,616 against 4,838 and 4,338.

## `splice`

It takes a corked `sendmsg` for the address, a `splice`, and a share of one `vmsplice`. The first version silently fell
back to copying: each 4 KiB is a fragment even within a huge page, and a full burst has up to 19, against a limit of 17. The
`sendmsg` now copies the excess.

| clean links | copy | `splice` |
| --- | --- | --- |
| Zen 5, alternating | 5,284, 5,383, 5,793 | 5,694, 5,406, 6,295 |
| Zen 3, one run | 5,242 | 5,994 |

That is only 6 to 14%. I kept it because containers and local tests take this path, and receivers then read shared pages
that are in the cache. A full send buffer at first counted as a failure of `splice`, so a short stall of the receivers
switched a loaded seeder to the dearer copy for 10 s.

As an unprivileged user, over IPv4 and IPv6, with and without checksum offload, and with one seeder stopped 100 times, viewers
that hashed every packet skipped 0 of 3,600 segments. Only Linux 7.3 was tested.

## `PACKET_TX_RING`

A veth copies a ring's frames on the sending core, for 109 us, which gave 4,069 viewers per core. Two local VXLAN devices pass
the pages on instead, and the same executable then gave 6,258. They cost 3 us more than a veth, and no physical card was measured.

The ring's own copy takes 20 us on Zen 5 and about 60 us on Zen 3, because 8 MB of slots per thread do not stay in the cache.

| attempt | result |
| --- | --- |
| Non-temporal stores | 6,760 and 6,811 against 6,180 and 6,562 on Zen 5; 7,071 against 7,187 on Zen 3, in separate runs. Within the noise. Dropped. |
| Payloads that stay in their slots | Not built. Viewers' ranges start anywhere in a second of the stream, and the kernel takes slots in order. By my estimate, 64 MB of slots and skipping four per message would save 8 us. |

## io_uring

`IORING_OP_SENDMSG_ZC` from the arena as a registered buffer removes pinning and the error queue, 20 us together. A prototype
spent as much on its requests and notifications. By process time it gave 7,872 and 8,032, against 8,345 and 6,653. Dropped.
