# The UDP runtime

The runtime drives sans-I/O nodes with real sockets. It must be cheap enough for a thousand viewers on one core, and it
must not turn a pause, a stalled reader or a full disk into a wrong result.

All figures are real processes on one machine: a 32-core AMD EPYC virtual machine, loopback, a 3.8 Mbit/s stream, five
seeders, and CPU time from `/proc/PID/task/*/schedstat` over 10 s. Other work kept the load average at 40 to 65, so
absolute values are high and differences under 25% are noise. Variants ran alternately, three times each, on the first
version of the runtime. docs/performance.md has the current figures.

## Segmentation offload

Each burst is one `UDP_SEGMENT` message whose iovecs point into the shared parts. Percent of one core:

| Variant | Viewers | Five seeders | `load` |
| --- | --- | --- | --- |
| `UDP_SEGMENT` and `UDP_GRO` | 200 | 27, 23, 23 | 31, 25, 29 |
| `seed --no-gso` | 200 | 76, 75, 74 | 37, 37, 37 |
| `UDP_SEGMENT` and `UDP_GRO` | 300 | 21, 24, 28 | 37, 37, 42 |
| `load --no-gro` | 300 | 43, 45, and a run that collapsed | 52, 51, and the same run |

Segmentation cuts the seeders' cost to a third. Without `UDP_GRO` the sender pays for splitting the burst, because
loopback delivers in the sender's context. In the collapsed run, 4,364 of 4,555 segments were skipped; it did not recur,
and the likely cause is that the machine starved the single `load` thread.

The fallback is not a second send path. A message that the kernel rejects with `EIO`, `EINVAL` or `EMSGSIZE` is cut into
single datagrams from the same iovecs. Only `EIO` switches the socket for good, since the other two depend on one route's
MTU, and one viewer behind a tunnel must not triple the cost of all. A kernel that does not know `UDP_SEGMENT` ignores the
control message and would send one large datagram, so the socket option is probed once. The unit test provokes a real
rejection with `SO_NO_CHECK`.

## Blocking or polling

The expectation, from a bare send loop, was that receivers blocking in `epoll_wait` cost the sender 22 to 58%. With 300
viewers on one thread:

| `load` loop | Five seeders | `load` | Skipped of about 5,100 |
| --- | --- | --- | --- |
| Iterations at least 1 ms apart | 21, 24, 28 | 37, 37, 42 | 0, 0, 0 |
| Blocks at once | 24, 24, 25 | 40, 39, 39 | 108, 17, 0 |

No CPU difference showed. The likely reason is that with every core busy, a wakeup does not have to rouse an idle virtual
CPU, which is the expensive part; this was not checked on an idle machine. The interval stays, because it costs at most
1 ms and nothing was worse with it. It is a minimum spacing, not a periodic tick: an idle loop still blocks. A single
`watch` has no interval, and uses 0.55 to 0.57% of a core and 15 MB, or 0.7% and 20 MB with `--http`.

## Many viewers on one thread

Receive and send buffers belong to the thread, not to the socket: 64 buffers of 64 KiB for each of 1,000 sockets would be
4 GB. `load` took 1.5 MB and 1.2 ms of CPU per second for each viewer, which is about 820 viewers per core. The profile
was SHA-256 37%, kernel 23%, the recorder 8%, the allocator 5%, the timer queue 3% and clock reads 2%. A saturated thread
does not degrade gradually: at 1,000 viewers it skipped 88% of segments. That is why `load` defaults to one thread for
each 500 viewers.

Two allocator settings were tried at 400 viewers, and neither was adopted:

| Variant | `load`, percent of a core | Skipped of about 6,800 |
| --- | --- | --- |
| Default | 51, 54, 54 | 0, 0, 3 |
| `glibc.malloc.top_pad` of 64 MiB | 50, 50, 55 | 0, 0, 0 |
| The same with transparent huge pages | 45, 48, 49 | 0, 292, 111 |

Huge pages saved about 10%, but two of three runs started late and skipped, possibly in page compaction. Comparing each
packet with a copy that another viewer has verified would remove the hashing, but `load` would then no longer host
complete viewers.

## Time after a pause

Reading the clock once per loop iteration would save the 2% above, but a process stopped in the middle of a batch would
then play a segment with a `now` that is seconds old. Each node call therefore reads `CLOCK_BOOTTIME`, which also counts
a suspend, and timers use a `timerfd` on the same clock.

Handling sockets before timers is not enough either, since the pause can fall between the two, and the node would then
declare senders dead whose packets are in its buffer. A timeout that runs over 5 ms after the last poll first drains its
socket, for at most 100 ms. Ordinary reads stop after 512 messages, so that a flood cannot keep a seeder from sending.

## Reply addresses

On a wildcard socket the kernel picks a reply's source by route, and a viewer that wrote to a second address would not
recognize the reply. Passing the local address through the protocol would put it in every connection and in the
simulator. A table indexed by a hash of the peer, without keys, would be smaller, but with 20,000 peers in 65,536 slots a
quarter of them collide. The runtime keeps an exact table of two generations of 28,000 peers, only for wildcard sockets.

## Output that can block

Logs and events go through a bounded queue to a thread. Setting `O_NONBLOCK` was rejected: the flag is shared with the
parent's descriptor, and does nothing for files. A failed events file does not stop the stream, because its diagnostics
matter less than playback, but it makes the exit status 1.

Secrets are redacted in the logger rather than at each message, because the option parser quotes unexpected arguments,
and a user who pastes a key where a path belongs gets it back in the error.

## Monitoring and status

prometheus-cpp's own HTTP server has no health endpoint and would be a second HTTP library, so only its serializer is
used. A scrape posts one task to the loop instead of sharing atomic counters with the send path; a loop that does not
answer within 1 s is itself the health result. cpp-httplib sets `SO_REUSEPORT` by default, which would let two seeders
share a metrics port without an error.

`status` needs no message of its own. It repeats the viewers' handshake and follows the member samples, so it works with
a viewer token, through the viewers' firewall rules, and while the publisher is down.
