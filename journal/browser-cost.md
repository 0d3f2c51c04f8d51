# What a browser costs a seeder on Zen 5

## Problem

Version 0.4.0 serves 1.21 times nginx's browsers per core on the match's links, and the target is 2. **It is still missed.** A seeder now takes 20% less CPU time for
a browser than 0.4.0 did, and 15% less for a native viewer, on a busy machine. On [an idle Zen 3 machine](#on-an-idle-machine), a core carries 10% more browsers, which is 1.24 to 1.33 times nginx's.

The other figures are from real processes on four cores of one Zen 5 virtual machine, at a load average of 60 to 120. No physical network card was measured. Two cores of viewers carry
only about 330 browsers, so the server's core was half busy, and costs that do not grow with the audience weigh more than at capacity.

## Measuring on a busy machine

The same executable took 1,100 to 2,700 us per viewer-second in successive runs, because other work emptied the shared cache. A first series over four values of one constant ranked them
by the time at which they ran. Six seeders of three variants on one core were better, but viewers spread unevenly over them, and a seeder with fewer viewers costs more for each.

With four seeders, every viewer uses all of them, and two seeders of one executable agree within 1 to 2%. That is `bench/compare_seeders.py`. It counts process time, so it
misses the receive work that runs while a seeder sleeps. That work is the same for both, and the ratios of whole cores are nearer to 1.

## The roofline

| work per viewer-second | count | least time each | us | measured, share of the core |
| --- | --- | --- | --- | --- |
| Encryption: 73 carry-less products at 2 cycles, beside 200 AES rounds | 480 packets | 58 ns | 28 | 11%, with its prefetches |
| Sending, at the bare loop's 8 us of [seeder-cost.md](seeder-cost.md#the-budget) | 11 bursts and Statuses | 8 us | 88 | 12% |
| Receiving, at the 1 us of the saturated loop in [quic-data-path.md](quic-data-path.md#result), on another processor | 115 packets | 1 us | 115 | 45% |
| Decryption, measured in a loop | 115 packets | 68 ns | 8 | in the other rows |
| The seeder's own work, as for a native viewer | | | 38 | 24%, with QUIC's |
| Wakeups and other kernel work | | | 0 | 8% |

The sum is about 280 us, or 3,600 browsers. The profile is of df7c22e3, and totals 1,270 us. The instructions' throughputs were measured: two AES rounds a cycle,
and 2.55 cycles for three rounds with one product. Nearly all of the difference is cache misses: no function of the seeder outside the cipher has over 1%.

## Each change's gain

Process time, each against the same executable without it. One run each, unless there are more figures.

| change | browsers | native | |
| --- | --- | --- | --- |
| Polling every 8 ms instead of 4 | -22% | -21%, -22% | Kept. |
| The same at about 80% of the upload cap | | -3% | The bucket empties, and the interval falls to 1 ms. |
| A `max_ack_delay` of 500 ms instead of 25 | -2%, -5% | | 250 ms is kept, with about 70% of that gain by the count of messages. |
| Prefetching the cipher's output for writing, and its input | -4%, -2% | | Kept. The output alone gave -2%, and the input alone nothing. |
| No order of use in `DatagramFramer` | -2% | | Kept. |
| Prefetching the receive buffers | -2%, -2%, -2% | not measured | Kept. |
| **All, against 0.4.0** | **-23%, -20%, -20%** | **-16%, -15%, -13%** | 0 of 16,285 and 0 of 62,081 skipped. |

The gains do not add up, since longer batches leave fewer misses for the others to remove.

### The poll interval

I had taken the wakeups for 3%, which is their share of the kernel's samples. Halving them saved 250 us for each, because every function then runs with cold caches.
An idle machine will gain less: the step from 1 to 4 ms saved about 27 us for each. A seeder that has a core to itself will gain almost nothing.

| check | 4 ms | 8 ms |
| --- | --- | --- |
| 10 to 30 Mbit/s with queues of 5 to 60 ms, three runs: skipped; Mbit/s | 0 of 34,685; 4.14 | 0 of 34,302; 4.14 |
| `match` links with a live delay of 2 s, three runs | 0 of 33,633; 4.39 | 0 of 33,616; 4.46 |
| Packets over 20 ms late at 80% of the cap | 4.3% | 4.5% |
| Simulated with that interval, 2 s, 10% loss and 300 ms: skipped; overhead; startup p99 | 0 of 37,439; 30.5%; 3.37 s | 0 of 37,461; 30.5%; 3.27 s |
| The same on `match` links | 0 of 37,738; 12.3%; 3.18 s | 0 of 37,739; 12.3%; 3.18 s |

The simulator's own interval remains 1 ms. A busy seeder now delays a burst, and a hop of replication, by 2 ms more on average.

### The seeder's acknowledgements

A viewer got 21 messages a second, of which 9 were lone ACK frames: for requests, and for the frame that Chromium adds to every twentieth acknowledgement. Delays of 250, 500 and 1,000 ms gave
16.9, 15.2 and 16.2, the last with saturated viewers. I chose 250 ms, because a client adds it to its probe timeout. Once an outage has filled its congestion window, that timeout decides when it can send again.

The idea had been rejected because a lost `CONNECT` would wait as long. The seeder now elicits a later packet and acknowledges it, which reveals the loss.
A `PING` did not work: ngtcp2 detects no loss from the acknowledgement of a packet that has only an ACK frame. A `PATH_CHALLENGE` does.
With their first 1-RTT packets dropped at a round trip of 100 ms, Chromium 156 repeated them after 335 to 337 ms, against 354 to 367 before, and Firefox after 331 to 361 ms, against 347 to 362.

Real browsers then had outages of 0.8 to 2.5 s, at 8% loss and 40 ms. With either delay, an outage can fill a session's congestion window with the page's repeated 423-byte messages,
and that session then waits for its next probe. The counts are too small to show a difference, or to exclude one.

| | 25 ms | 250 ms |
| --- | --- | --- |
| Chromium: outages after which the fourth session took over 0.9 s to send again | 4 of 28, up to 2.3 s | 7 of 28, up to 4.1 s |
| Firefox: the same | 1 of 10, 1.3 s | 2 of 10, up to 1.2 s |
| Skipped segments, both browsers | 1 of 310 | 1 of 309 |

## What failed

| attempt | result | why not |
| --- | --- | --- |
| A socket filter that drops QUIC packets under 90 bytes | It dropped 77% of the packets, and saved 10% for each media packet, or 21% with the load that it drove to other seeders. | It also drops polls, probes and closes, and a client takes them for congestion. Even this would miss the target. |
| `UDP_GRO` on the viewers' queue | -1% | Within the noise. `load` also sends in clumps, so a gain would have been suspect. |
| The viewers' queue outside epoll, to save a callback for each packet | -2%, +1% | Within the noise. |
| A heap in huge pages | +3% | |
| An own AES-GCM, with Karatsuba products and one reduction for each packet | 95 to 117 ns a packet, against the library's 83 to 138 | I expected half. The library is within 1.45 times the limit when its core is not shared. |
| The same with 256-bit VAES, for Zen 3 | 195 to 238 ns, against 269 to 507 for the library's 128-bit code | Perhaps 5% there. It was measured only on Zen 5, which does not justify an own cipher. |

## What stands in the way

Chromium sends 115 packets a second on these links, and offers no ACK_FREQUENCY; version 156 sent the same at 5% loss. The kernel's receive path takes 45% of the core for them,
against 31% for encryption, sending and wakeups together. Only a privileged program in the driver could shorten that path, and it could not tell an acknowledgement from a probe either.

Three alternating runs with 340 viewers gave 614 per core for nginx (614 to 697), 679 for 0.4.0 (649 to 685) and 743 for df7c22e3 (742 to 745), which is 1.21 times nginx. nginx's clients were saturated
and sent 80 packets a second instead of 100, which favors it. One run each with 260 viewers gave 630 and 545, while a kernel thread took an eighth of the seeders' busy time. Neither shows the ratio at capacity.

## On an idle machine

Real processes on a 32-core Zen 3 virtual machine that ran nothing else, with Linux 6.18 and OpenSSL 3.6.5 for nginx. Both executables ran under the harness of 955d810e, without root and with 8 MiB of
locked memory. [docs/performance.md](../docs/performance.md#browser-viewers) has the commands. These are viewers per core in the order of the runs; no Chromium or native viewer skipped a segment.

| version | nginx | Chromium | native | core-seconds of waiting for the host, of 4,200 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 672 | 862 | 5,027 | 30 |
| 955d810e | 738 | 917 | 5,930 | 37 |
| 0.4.0 | 749 | 804 | 4,876 | 23 |
| 955d810e | 703 | 872 | 5,525 | 20 |
| 0.4.0 | 617 | 835 | 5,771 | 0.6 |
| 955d810e | 722 | 957 | 5,883 | 0.5 |

Browsers gain 6, 8 and 15%, and get 16 messages a second instead of 21. That is about half of the gain on the busy machine. Against nginx's median of 712, the ratio rose from 1.17 to 1.29.
The ratios within each run do not show that rise (medians of 1.28 and 1.24), because the same nginx varies by 21%. Native viewers gain 18, 13 and 2%, the last in the quietest pair, so their gain is not established.

nginx received 90 to 95 packets per viewer-second, fewer than the 100 that I expected of unsaturated clients. A second series showed that this is their normal rate: in its two quietest runs, it was 92 with three network cores and with six,
while no client core was over 15% busy. That series also gave nginx 521 to 823 viewers per core, so only figures of one series are comparable.

## The ACK delay is 100 ms

With 250 ms, an independent script for HTTP/3 violations failed: its client reports a close after three probe timeouts, which include the seeder's `max_ack_delay`, and it waits 0.5 s. Every client's closes and
retransmissions were as much slower. With 100 ms it passes. The cost was not measured; all of the gain from 25 to 250 ms was about 3%. `AcknowledgementsJoinTheBursts` now has bursts 80 ms apart instead of 350.
