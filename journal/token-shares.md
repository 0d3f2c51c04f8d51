# What one token or one address can take

Independent tests showed six ways in which an outsider or one fan stopped an audience. They had one cause: each limit applied to a connection, and a client can have
any number of those. The limits now apply to a token or an address. The difficulty is that one token can be a whole audience, and one address a whole carrier. So nothing
has a fixed quota. Each party may use what is free, and yields when the resource is scarce.

The rejected options below were rejected by reasoning, and not built.

## Grants

| option | result |
| --- | --- |
| A maximum rate for each connection | Rejected. Six connections take as much, and after a fall of the bitrate a viewer rightly holds more than the seeder can derive from its window. |
| A maximum for each token, from `--max-viewers` | Rejected. Most tokens have no limit, and the latest viewer of a leaked token would wait instead of displacing the earliest. |
| A threshold on a token's rate | Rejected. It depends on the stream, so each change of a bitrate would reorder all tokens, and a household can watch two streams. |
| A connection counts as several shares, by its own stream's rate | Chosen. The existing order then works unchanged, and a pool with one token decides exactly as before. |

A session's age cannot be verified: a viewer that has lost its senders is new to the next seeder. Ignoring the claim would end the rule that the latest viewers yield. It now takes
from another token only what one viewer needs of one sender.

## Bytes that TCP has not delivered

They reserve the cap until they are acknowledged ([websocket-transport.md](websocket-transport.md#the-cap)), so a client that never reads could reserve all of it.

| option | result |
| --- | --- |
| A bound for each connection, from its grant | Rejected. Each connection needs one burst, which is 12 s of the smallest grant, and new connections are free. |
| Only closing stalled connections | Rejected. A client can fill the window faster than any timeout that spares a lossy link. |
| Only refusing bursts beyond a token's share | Rejected. A client can queue under a large grant and then release it. |
| Both, and only while queued bytes exceed the headroom | Chosen. The listener already read each socket's state every 10 ms in exactly that condition. |

My first version judged a token by the listener's last readings, which far from the cap include bytes that were delivered long ago. With 60 honest viewers on one token at 38% of the caps, 96 bursts waited
instead of 4. The listener now reads the outdated states before it judges, and 5 waited (real processes, one run each).

## Further cases of the same kind

Reading the code for the invariant found these. Each has a test, and `UdpFloodTest`, `WebTransportFloodTest` and `WebSocketListenerTest` flood each transport.

- A connection's bucket starts full, so short connections had priority without limit. `TokenPacer` outlasts them.
- One token's Hellos filled the queue of Welcomes, and its polls came before all Welcomes.
- Sessions with a connection are never evicted, so one token could hold all of them. `ConnectedSessions` bounds them, and leaves room for handshakes.
- One address's junk took all Resets and Refusals, which tell viewers at once that a seeder has restarted.
- One token could use up the table of closed connection IDs, after which nobody could connect for up to 30 s.
- Only media checked the cap's window. Statuses, heartbeats and QUIC's own packets could exceed the cap together with a queue that was released at once.

The new orders apply only under a backlog or with several tokens. Fair queuing by token would be simpler to state, but it needs a lookup for every message on the hot path.

## Checks on real processes

Three seeders with a cap of 20 Mbit/s carried 1 Mbit/s to one UDP viewer and two WebSocket viewers, of which one joined during the attack. For 20 s, one client opened 25 to 185 connections a second to each. In seven single runs it
never read under large grants, released them, kept them, read in batches, polled, repeated Hellos, or had no token. No viewer skipped, and no second exceeded 6.5 Mbit. The audit's `websocket_overload`, in which honest viewers fill the caps, still passes.
