# Handshakes in the CPU time that media leaves

## Problem

A restart of a busy pool cost each browser about five segments ([the bug](bugs/restart-of-a-pool-of-browsers.md)). A seeder computed a QUIC handshake as soon as it read the Initial, 16 packets for each
batch of bursts, so handshakes took up to three quarters of a saturated thread. WebSocket had its own queue with 2 ms for each iteration, and then slept for the poll interval although handshakes waited.

## The limit

A browser needs one session to play, and five or six to be safe. At 77% load, one handshake for each browser takes about 0.6 s of the pool's time, and all of them over 3 s. The live delay has about 3 s to spare.
So a restart can be free only if every browser's first handshake and its media precede the other handshakes.

## Design

- `HandshakeBudget` is the one rule for both TLS transports, and the simulator runs the same class. Handshakes run unless bursts wait for the thread, and then get a quarter of its running time.
- `HandshakeOrder` is the order that WebSocket had, now also for QUIC and the simulator.
- `InitialQueue` holds QUIC's waiting connections outside the socket. Retransmissions join their entry, and the Retry is sent before the wait.
- After each QUIC handshake the thread reads another batch of the handshake socket, so that a client's Finished does not wait behind new Initials.

A native Hello stays outside the budget. It costs about a fortieth of a TLS handshake, and 16 for each 64 bursts are already less than a quarter.

## Each change

**Simulated**, seed 1: 1,400 browsers, eight seeders of 0.12 cores at 70%, a restart of 0.2 s. The simulated browser starts all of its handshakes at once, as Firefox and WebSocket do. Compare rows only within a column.

| seeder | skips | with the viewer's changes for the loss of a site |
| --- | --- | --- |
| 0.4.0 | 7,320 | |
| an eighth of a backlogged thread for handshakes | 2,697 | 2,684 |
| half | 2,103 | 1,863 |
| an eighth, but only once the backlog is 200 ms old | 2,570 | |
| half, in an order shuffled by up to 1 s; 3 s | | 2,764; 2,770 |
| an eighth, shuffled likewise | | 2,881; 2,861 |

The quarter lies between the two measured shares. Half is better after a restart, but takes more from established viewers under a flood or a crowd; that side was not measured.

**Real processes**, `bench/browser_faults.py --faults restart --transports webtransport --viewers 600 --fault-time-s 19`, with about 0.7 cores for six seeders. These are single runs on a machine whose speed varied twofold, with 9,600 segments each.

| seeder | `load` starts all handshakes at once | `load` starts one first, as the page does in Chromium |
| --- | --- | --- |
| 0.4.0 | 1,213 | 780 |
| with the budget | 1,146, at 92% load instead of 80% | 169, 54 |

Neither change suffices alone. [The bug's entry](bugs/restart-of-a-pool-of-browsers.md) has the final runs.

## What failed

- **The queue without further reads of the socket.** A backlogged thread read 16 datagrams in an iteration that also read 512 of its window. It computed 750 handshakes before it answered one Hello, as 0.4.0 did.
- **A shuffled order.** I expected that seeders with independent orders would give more browsers their first session early. It was worse on each setting, and was not traced.
- **Deferring handshakes whenever the scheduler reported a CPU backlog.** That state includes a late thread that waits for its cap. Its running time then does not advance, and a simulation never ended. Only bursts that can leave now defer a handshake.
- **Calibrating the benchmark by the core's idle time.** Processes of the idle scheduling class made the core look full. It now reads the processes' running times.

## One session at a time

The seeder cannot tell a browser's first handshake from its fifth, so the browser must not send the fifth early. A first version would have inferred a restart from silence, but a link's outage and a site's loss look the same.
Only the transport knows: a stateless reset or a RST ends the session. It now passes the viewer an empty datagram, and `ReconnectionPacer` decides for all browsers on WebTransport. The simulator sends such resets too.

**Simulated**, 760 browsers on six seeders of 0.08 cores at 84%, a restart of 0.2 s, seeds 1 to 4:

| change | skips | with a deadline over 5 s later |
| --- | --- | --- |
| none | 2,110, 2,037, 1,815, 2,024 | 1,440, 1,392, 1,211, 1,203 |
| one session at a time (seed 1) | 2,097 | 1,154 |
| the budget's quarter is exact, without the pacer | 1,676, 2,060, 1,985, 2,105 | 1,017, 1,363, 1,232, 1,416 |
| both, with the first handshake begun at the reset | 670, 595, 654, 876 | 102, 83, 112, 58 |
| and half of the thread for 2.5 s (kept) | 254, 112, 358, 468 | 20, 5, 10, 0 |
| three quarters, until the load is steady | 853, 468, 249, 800 | 49, 3, 0, 1 |
| half until the load is steady, for browsers without the pacer | 4,315, 1,757, 1,586, 6,270 | 3,669, 1,093, 848, 5,447 |

The budget had given one slice to each batch of 64 bursts, which was far less than a quarter on a slow thread. The last row is why the larger share ends after 2.5 s: pages of 0.4.0 stay open.
The first pacer waited for the probe budget, which stale sessions had used up, and `SessionRetention` then blocked its second attempt.

**Real processes**, six seeders on one core, single runs: 2,883 skips of 1,379 browsers at 76% before; 153 of 1,246 at 82% with a quarter; none of 1,170 at 77% with half; and 59 of 1,043 with Firefox's profile at 82%.

**WebSocket gained nothing**, so its transports do not report the end of a session. With `bench/browser_faults.py --faults restart --transports websocket --viewers 600 --fault-time-s 19`, 9,600 segments had these skips, with those from 6 s on
in parentheses: 769 (100) with 853588a2 at 70% load; 1,214 (394) with the pacer at 68%; and 1,170 (204) at 68% and 1,358 (65) at 82% without it. These are single runs on a busy machine, so a regression from 853588a2 is neither shown nor ruled out.
It was not traced. Refused connections during the downtime probably use up the probe budget, and one new TCP connection catches up slowly. The simulator paces its WebSocket viewers too, and so understates their skips.

**Repeated, it shows no regression.** Eight runs of each build, half of them at the same time on two cores, had about 0.5 cores for the six seeders, on a busy machine. The skips follow the load before the fault, which the calibration leaves between 69 and 84%.

| seeder | skips of 9,600, with the load in percent | mean |
| --- | --- | --- |
| 853588a2 | 2,359 (69), 2,087 (70), 1,664 (75), 2,385 (76), 2,960 (79), 3,278 (79), 3,589 (80), 3,715 (82) | 2,755 at 76% |
| 10a39a90 | 1,384 (69), 2,619 (72), 1,954 (74), 3,333 (77), 4,112 (77), 2,499 (78), 3,535 (82), 3,561 (84) | 2,875 at 77% |
| Handshakes always get a tenth of a backlogged thread | 2,180 (73), 2,079 (76), 1,585 (77), 2,731 (83) | 2,144 at 77% |
| They always get 60% | 5,821 (72), 5,711 (73), 5,760 (73), 6,686 (77) | 5,995 at 74% |

Both builds stay saturated for about the 16 s of the observation. With 60%, the skips end after about 12 s, so the 3,600 handshakes cost about 3 s of a core, or 6 s of this pool. That is twice what the live delay has to spare, and only one handshake in six is urgent.
A tenth saves a quarter of the skips. It is not kept, because the same share serves WebTransport, where an eighth was worse than half, and new viewers under any backlog.

**Cost.** After a restart of a busy pool, a browser has one sender for about 4 s, and four after about 15 s.

## What stands in the way

- One handshake for each browser and the new process's start take about 2 s, in which a pool at 85% falls behind by that much. The browsers that are last in the queue then skip a segment.
- `load` holds its latest datagram during a handshake, while the page probes when the session opens. It may therefore resume later than a page.
- With 128 waiting handshakes, each further one costs two Retries of about 35 µs, since a browser's ClientHello has two packets.
- There is no TLS resumption. It would save only the signature, about an eighth of a handshake.
