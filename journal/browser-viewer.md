# The browser viewer

A fan had to run a Linux program. Now the C++ viewer runs as WebAssembly in a worker, over WebTransport datagrams. All
figures are from real processes on one machine, which other work kept busy unless it is called idle.

## Transport

A prototype requested 1.65 Mbit/s per connection at 10% loss and 300 ms, of which the loss leaves 1.34:

| server | goodput, Mbit/s |
| --- | --- |
| ngtcp2 with a fixed window | 1.33 |
| ngtcp2 with BBR | 1.23 over 30 s, 0.48 over 120 s |
| ngtcp2 with CUBIC | 0.12 |
| WebRTC data channel | 0.07 to 0.14 |

The fixed window needs ngtcp2's private headers. Without it, `LossDoesNotLimitTheRate` receives 45% where it expects 90%.

## Certificates

A browser accepts a self-signed certificate by its hash, for at most 14 days. The first plan gave each seeder its own,
with the current and the next hash in its signed member record. It was not built:

- The first session needs a hash before any record can arrive. The page would still have to list the bootstrap seeders'
  hashes, and be rewritten every week and after each restart, unless seeders kept keys on disk.
- Records stay usable while no publisher runs, but their hashes would expire.
- Ten records with 64 more bytes each exceed a Welcome, also for native viewers.

Certificates derive from the pool secret and the week instead. The price is that any seeder can end TLS for any other,
which its key already allows for the messages inside. The first version could still strand an operator:

| cause | remedy |
| --- | --- |
| The list ended after two years, without a reminder. | It covers ten years: 37 kB, made in 0.1 s. |
| A seeder read the date once, so a wrong date at boot lasted until a restart. | It reads the date for each handshake. |
| A page without today's hash stopped, even with an HLS address. | It falls back. |
| Another GnuTLS could encode the certificate differently. | 3.7.9 and 3.8.13 give the same list, and a test pins one hash. |

## First picture

`tests/e2e/measure_first_picture.py`, 30 ms, 50 Mbit/s, an empty cache. It charges a round trip per file but no transfer
time. Cells are the median and the maximum in ms.

| version | visits each | Chromium | Firefox |
| --- | --- | --- | --- |
| 47fdd26, with the viewer's fast start | 15 | 2,074; 2,679 | 1,531; 2,013 |
| 88c9c9a, with preloading and the preview | 50 | 1,086; 1,442 | 838; 1,410 |
| the same, until the picture moves | 50 | 1,791; 2,301 | 1,568; 2,143 |
| the same picture at 10% loss and 300 ms | 15 | 4,967; 5,708 | 4,403; 4,877 |

At 472d100 Chromium gave 1,108 and 2,146 ms, with 1 of 50 visits above 1.5 s. The load average then rose to about 180 on 32
cores, and Firefox's median was 2,331 ms.

Nested imports, the settings, the worker and the module loaded one after another. Preloading starts the viewer 180 ms
sooner in Chromium and 260 ms sooner in Firefox. The rest is the preview: the first segment was complete up to 1 s before
its deadline, and its keyframe is now shown meanwhile. Playing it early would only move the wait to the second segment.

## Reconnecting

The audit found that Firefox lost each restarted seeder for good: it leaves a read pending when the connection fails. It
also found that Chromium did not return from an outage of 25 s. There were two causes.

- Unanswered Hellos fill the browser's congestion window, and the session then waits for a doubling probe timeout.
- Chromium delays each handshake by 10 ms times 2 to the power of the recent failures, which count for up to 5 minutes
  (`web_transport_throttle_context.cc`). It also closes a session on a short path after about 6 s without an answer.

Seconds from the end of successive outages to the next played segment, in Chromium, one run each:

| version | link | 10 s | 25 s | 60 s | 2.5 s outages with a skip |
| --- | --- | --- | --- | --- | --- |
| 47fdd26 | 10%, 300 ms | 2.1 | over 45 | | |
| | 2%, 50 ms | | | | 0 of 20 |
| e488b75: spaced datagrams, a budget of handshakes | 10%, 300 ms | 4.1 | 14.9 | | |
| | 2%, 50 ms | 7.0 | 17.1 | over 45 | 2 of 23 |
| 471a26b: polls exempt, the web server as a link check | 10%, 300 ms | 3.2 | 3.8 | 5.3 | |
| | 2%, 50 ms | 1.6 | 2.0 | 5.6 | 0 of 20 |

Spacing all datagrams was a mistake, since it discarded the polls that the viewer times to save a segment. At 10% and
300 ms, with the busiest sender killed every 20 s, each browser then played 304 segments and skipped none.

With all seeders down for 100 s and the web server up, Firefox played again after 8 s and Chromium after 28 s. After a
second such outage Firefox again took 8 s, and Chromium had not returned after 45 s.

In a pool of 30, each routine probe went to another seeder and cost it a handshake: 40 in 100 s. With six fixed spares
there were none. After half of that pool failed there were 10 in 80 s in place of 46, and no skip either way.

## A collapse on the uplink

After a 6 s outage of the only publisher, the audit's Chromium at 10% and 300 ms skipped 12 of 14 segments. The scenario
then passed three times, so six Chromiums went through eight outages each, with every `write` of a datagram timed.

The fixed window covers only what the seeder sends. Chromium's own congestion control carried 10 to 20 kB/s per session.
A viewer normally sends 0.5 kB/s, but with a backlog it sends several copies of each request, and each repeats all
unacknowledged jobs. The excess waited in the `WritableStream`, which has no limit. Jobs then timed out and were requested
again, at up to 60 kB/s, and the queue outlasted its cause.

| version | skipped after 48 outages, other than `unpublished` | longest wait of a written datagram |
| --- | --- | --- |
| unlimited queue | 97, with two collapses | 8.3 s |
| discard after 20 ms, except the latest two (chosen) | 61, and 52 with another seed; no collapse | 0.27 s |
| except the latest one | 60; no collapse | 0.26 s |

The remaining skips are the first one or two segments after an outage, which are published close to their deadlines. Two are
kept because one in ten is lost. `outgoingMaxAge` was not tried.

## Firefox on a fast link

Without an emulated link, Firefox lost 20 to 50% of the packets and skipped about half of the segments. No test had seen
that, because their relay sends packets one by one. Its QUIC library keeps 10 datagrams of one read, and `UDP_GRO` makes
a burst one read. The viewer did not settle on smaller bursts, and those would cost more requests. So for Firefox every
tenth packet has a shorter packet number, which ends the coalescing: no skip in 200 segments. A burst then takes six
messages; their CPU time was not measured. On macOS that library reads 16 datagrams at a time without `UDP_GRO`, so the
loss may remain there.

## Cost

Per viewer-second, behind a link of 50 Mbit/s, a seeder received these acknowledgements:

| client | clean, 40 ms | 5%, 150 ms |
| --- | --- | --- |
| Chromium | 49 | 110 |
| Firefox | 106 | 125 |

In the benchmark, `load --webtransport` sent about 13, since it read a whole burst at once. It now acknowledges every
fourth packet. Viewers per core by `bench/capacity.py --load-arguments=--webtransport`, on an idle Zen 3, as the median
and range of three runs:

| version | packets per acknowledgement | clean | the match's links |
| --- | --- | --- | --- |
| 47fdd26 | a burst | 890 (831 to 958) | 693 (691 to 698) |
| 88c9c9a | 10, as Chromium on a clean link | 970 (880 to 987) | |
| 88c9c9a | 4 | 796 (682 to 804) | 735 (691 to 735) |

The last row skipped 0 of 38,459 and 1 of 35,858 viewer-segments. An earlier series, with about 10% more viewers joining
in 6 s on a host that withheld CPU time, gave 457 to 787 and skipped up to a third. Native viewers reached 5,588 (5,442
to 6,118), and 5,335 (5,205 to 6,364) on seeders built without the tunnel.

**The aim of 1,000 is missed.** An estimate of the roofline on that processor, per viewer-second: 430 packets at 0.5 us
of AES-GCM, 10 `UDP_SEGMENT` messages at 17 us with their copy, 110 acknowledgements at 3 us, and a native viewer's 100 us
of other work. That is 815 us, or 1,230 viewers, against 1,260 us measured. Batching does not help the cipher, because
each packet has its own nonce and tag and already fills the pipeline. The remainder is ngtcp2's state, which misses the
cache, and about 10 messages that carry only acknowledgements.

Each step, with an acknowledgement per four packets:

| step | Zen 5, 3 runs | Zen 3, 6 runs, three at a time | kept |
| --- | --- | --- | --- |
| start | 786 (757 to 923) | 726 (669 to 743) | |
| intel-ipsec-mb for AES-GCM | 855 (825 to 905) | 729 (680 to 753) | yes |
| and 52 packets in one message, not 51 and 1 | 876 (841 to 882) | | yes: 21 messages, not 27 |
| and one reply to a train of acknowledgements (36ea1f9) | 856 (849 to 903) | | no |
| and discarding the rest of the train unread | 766 (736 to 783) | | no: it sent half as many messages again |
| the second row with that reply, and no tracked packet in a burst | | 713 (670 to 781) | no |
| and acknowledgements delayed by 200 ms | | 773 (678 to 816) | no: it would delay the repair of a lost `CONNECT` |

The ranges overlap, so the cipher was also timed alone on the Zen 5, in ns per packet: OpenSSL 3.0 941, GnuTLS 675,
intel-ipsec-mb 602 with AVX2 and 199 with VAES and AVX-512. Before all these, writing media without ngtcp2's loss
tracking (f1d28b0) took a viewer-second on loopback from 1,633 us (1,513 to 1,707) to 1,419 (1,290 to 1,523).

## Overload

Admission follows measured CPU time, so a browser needs no price of its own. These are the cases of `bench/overload.py`
with `--webtransport` added to its `load` command: six seeders on one Zen 3 core, three runs.

| case | result |
| --- | --- |
| 225 watch, then the demand is 1,350 | 934 to 1,114 play. The 225 skip 0 of 29,414. |
| 225 watch, then the demand is 4,500 | 732 to 802 play, since the others' handshakes take CPU time. The 225 skip 0 of 29,417. |
| 315 watch, and the pool stalls for 1 s | 0 of 31,727 skipped |
| 382 watch, and all seeders restart | 10, 141 and 11 of about 12,450 skipped, the last after 4.5 s |
