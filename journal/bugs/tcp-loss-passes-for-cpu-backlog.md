# Loss on WebSocket passed for a lack of CPU time

Found by an independent test (`websocket_loss_passes_for_cpu_overload`). Seeders at a quarter of their CPU refused a quarter of all Hellos.

**Cause.** TCP's receive timestamp includes the time that a segment has waited behind a lost one. The server took that for a wait for its thread.

**Fix.** WebSocket datagrams have no arrival time. The seeders now refused none of 76,118 Hellos.

**Cost.** For WebSocket viewers, only the thread's utilization and its late bursts show a backlog.

**Test.** Each `WebSocketListenerTest` checks the arrival time.
