# BBR paced each lossy WebSocket connection at its mean rate

Found by tracing the skips of `bench/websocket_links.py --cases 10%` job by job. All figures are from real processes with the kernel's TCP (Linux 7.3), on three cores of a loaded machine.

**How it showed.** Parts took 2 to 3 s on connections that were alive, and their copies as long. `ss -ti` showed why: on a link of 20 Mbit/s, every busy connection paced at 1.2 to 1.7 Mbit/s,
and had data to send for 95% of its life. A part thus took half a second to leave, before its first retransmission.

**Cause.** BBR's estimate is the highest delivery rate of ten round trips. At 10% loss a sample is 0.9 of the rate sent, so the estimate decays until the connection is never idle, and only then do its probes at 1.25 raise it.
Each connection is therefore a queue at nearly full load, whatever the link carries. That explains why smaller ranges, earlier requests and more copies [never helped](../websocket-transport.md#the-scheduler). The model of TCP has no pacing, so it could not show this.

**Fix.** No socket option raises the rate, but selecting Reno and then BBR again starts it from 2.885 windows per round trip. `BbrRestartPolicy` does that before a burst that would take over 100 ms, unless the connection
is in recovery or has shown a queue within 5 s. The congestion window stays, and the viewer's window still bounds what all connections carry.

| variant, with the old viewer | missed after the first 12 s | in the first six segments | time left at completion: 1st and 5th percentile |
| --- | --- | --- | --- |
| No restart | 16 of 1,819 | 19 of 240 | 0.35 and 0.62 s |
| Restart in any state | 1 of 1,091 | 37 of 144 | 0.45 and 0.88 s |
| That, with `TCP_RTO_MAX_MS` of 1 s and `TCP_RTO_MIN_US` of 60 ms | 1 of 1,090 | 31 of 144 | 0.38 and 0.79 s |
| **Not in recovery, with `TCP_RTO_MAX_MS`** | 2 of 1,089 | 11 of 144 | 0.64 and 0.95 s |

- A restart in recovery makes BBR forget the window from before the loss.
- The limit on the timeout is kept because Linux ignores `TCP_THIN_LINEAR_TIMEOUTS` while the slow-start threshold is infinite, as it is in BBR's startup. These runs show no gain of its own.
- A restart every 2 s, which avoids ProbeRTT, a threshold of 50 ms per burst, and a lower `TCP_RTO_MIN_US` changed nothing beyond noise.
- **The cost is on narrow links,** whose queue the faster bursts overflow. At 5 Mbit/s, 3% loss and 150 ms, the wire bytes per media byte were 1.14 without restarts, 1.25 with them, and 1.18 with the pause of 5 s.
  Counting 25 ms instead of a quarter of the round trip as a queue gave 1.15, but lost half of the worst link's gain.

**Tests.** `BbrRestartPolicyTest.*` covers the decision and the socket. Only the benchmark shows the gain, since it needs the kernel's TCP on a lossy link.
