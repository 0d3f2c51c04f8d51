# A benchmark that charges what browsers cost

All figures are from real processes on one busy Emerald Rapids virtual machine, unless they say otherwise.

## The problem

Receiving acknowledgements is the largest part of a seeder's cost for a browser, and the benchmark had them wrong on both sides.

- `load --webtransport` acknowledged every fourth packet. Its emulated link was between the tunnel and the viewer, so QUIC saw no
  loss, delay or rate limit. It sent 116 packets a second on a clean link, where Chromium sends 53. At 10% loss Chromium sends 192.
- nginx's clients got 64 kB packets from a veth, and sent 13 packets a second. nginx had never run on a lossy link.

## Browsers

A table of rates by link would have been simplest, but it could not show what a change of the seeder does to the rate: burst sizes,
ACK_FREQUENCY, or late acknowledgements that make ACK frames grow. So `load --browser` applies each browser's rules to the packet
numbers (`ClientAckPolicy`), behind the emulated link (`BrowserEmulator`). The client stays on ngtcp2, which makes every run a check
of the server's own packet code against another implementation.

ngtcp2 has no ACK_FREQUENCY and no hook for its acknowledgement policy. The client therefore cancels each ACK that ngtcp2 schedules,
and replaces frame `0xaf` by a PING in the decryption callback.

`tests/e2e/measure_acknowledgements.py`, one run of 20 s each. Cells are packets a second from the real browser / from `load`.

| link | Chromium | mean bytes | Firefox without ACK_FREQUENCY | Firefox with it |
| --- | --- | --- | --- | --- |
| clean, 40 ms, 50 Mbit/s | 53 / 52 | 42 / 42 | 85 to 110 / 94 | 11 / 7 |
| clean, 10 ms, 15 Mbit/s | 84 / 95 | 38 / 38 | 204 to 215 / 94 | 18 / 7 |
| 5%, 150 ms | 121 / 124 | 45 / 45 | 96 to 115 / 111 | 14 / 10 |
| 10%, 300 ms | 192 / 196 | 55 / 59 | 120 to 130 / 132 | 25 / 21 |

Chromium's published rules matched at the first attempt, with no fitted value. Firefox acknowledges every second packet, but only once for each
batch of reads, which `load` imitates as every fifth packet. That is half the true rate on the slow link. A delay of 1 ms instead of 20 ms gave 237
there, but 124, 144 and 169 on the other links, and was reverted. The rule matters only with a seeder that sends no ACK_FREQUENCY.

With ACK_FREQUENCY, I first let a request carry an ACK frame once per round trip, which gave only 5 to 16 packets. Without that, `load` still sends 4 to 11 fewer than
Firefox. At 2 us each, that understates a Firefox viewer's cost by 2 to 4%.

## nginx

The kernel here has neither netem nor fq. `link_emulator` got a link for each source address, and one runs on each client core. It takes
2 ms of CPU per viewer-second, and its profile is flat. `segment_client` now pipelines its requests. Otherwise a response that took over a second
would have cost nginx the next segment.

| nginx HTTPS with BBR | messages sent per viewer-second | received | late | viewers per core, by process time |
| --- | --- | --- | --- | --- |
| clean, default sysctls, 500 viewers | 36 | 115 | 0 of 3,000 | 2,557 |
| clean, `tcp_tso_rtt_log=31`, 400 viewers | 9 | 116 | 0 of 2,400 | 2,708 |
| match, default sysctls, 500 viewers | 183 | 123 | 62 of 3,000 | 973 |
| match, `tcp_tso_rtt_log=31`, 400 viewers | 28 | 100 | 6 of 2,400 | 2,444 |

Few operators set that parameter, but it more than doubles nginx's capacity on the match's links, so the benchmark sets it.

Two traps:

- Process time misses a third of nginx's cost, because acknowledgements and pacing timers run in softirqs of an idle core. The calibration used
  process time and would have saturated the core. It uses the core's time now.
- With 1,400 viewers on three client cores the emulators were saturated. Packets then arrived in batches, nginx received 40 a second instead of 112, and
  seemed to carry 2,226 viewers instead of 1,525. The table did not show that, because the emulators were not counted as client load. They are now.
