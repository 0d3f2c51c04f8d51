# A restart of a busy pool cost browsers many segments

Found in simulation, and confirmed on real processes by an independent test (`pool_restart_breaks_recovery_of_loss_free_browsers`): 1,862 browsers skipped 11,186 segments over 14 s. **It is reduced, and still open.**

**Cause.** Counters for each half second showed three causes.

- A client's Finished waited in the socket behind seconds of Initials. Six seeders computed 750 handshakes before they answered one Hello.
- Handshakes for further sessions preceded the media of browsers that already had one.
- `load` started all of its handshakes at once. The page in Chromium starts one, and the others after its success, so the test overstated the cost for Chromium.

**Fix.** [Handshakes get the CPU time that media leaves](../handshake-priority.md), and `load` reconnects as the page does.

Browsers now also [open one session at a time](../handshake-priority.md#one-session-at-a-time), which `ReconnectionPacerTest` shows. The following results precede that.

**Results.** The real processes are those of `bench/browser_faults.py --faults restart --fault-time-s 19`, in alternating runs. Each side has its own `load`. The machine's speed varied, so the load before the fault is given.

| case | before: skips (from 6 s on) | after |
| --- | --- | --- |
| Real, WebTransport, 600 viewers, 9,600 segments | 1,451 (335) at 77%; 365 (58) at 74%; 1,257 (297) at 84% | **3,823 (2,633) at 92%**; 295 (14) at 76%; 253 (0) at 81% |
| Real, WebSocket, 500 viewers, 8,000 segments | 2,439 (1,302) at 79%; 3,259 (1,962) at 84% | 1,596 (460) at 79%; 1,468 (398) at 81% |
| Simulated, 1,400 browsers that start all handshakes at once, seeds 701 and 702 | 7,281; 7,419, with about 5,600 `recovery` violations | 2,457; 2,594, with about 1,200 |

The run at 92% had 0.45 cores where the other two had 0.66, and all of its viewers skipped at the end. The machine probably slowed down after the calibration, but that was not shown.
Over WebSocket, 127 and 192 viewers had still not resumed after 15 s before the fix. With it, the skips had fallen to one or none a second by then.

**A site's loss** on the same real processes, at 42 to 62% load before the loss of two of six seeders and the publisher, cost no segment before or after, in three alternating runs of each case: 300 viewers with Chromium's profile on clean links,
the same with up to 10% loss and 260 ms, and 500 WebSocket viewers. That is 0 of 52,800 segments for each build. No viewer switched streams, all sites had the same round trip, and the pool was saturated for at most 1 s. So these runs do not reproduce the
simulated skips, and do not show a gain.

**Tests.** `HandshakeBudgetTest`, `InitialQueueTest`, `WebTransportTest.DeferredHandshakeIsComputedOnceAndNeedsNoFurtherRetransmission` and `WebSocketListenerTest.HandshakeOfAClientThatHasClosedIsNotComputed`.
`KnownIssueCpuShortageTest.RestartCostsSomeBrowsersSegments` bounds the skips, and is still an expected failure.
