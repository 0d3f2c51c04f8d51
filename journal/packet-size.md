# The size of a media packet

## Problem

A packet of 1,232 bytes filled the IPv6 minimum MTU over plain UDP. Inside QUIC it needed an MTU of 1,328, and Firefox 140 accepts
DATAGRAM frames of only 1,200 bytes. Both cases played nothing.

## Options

| size | longest connection ID at an MTU of 1,280 | packets and media bytes in one 64 kB burst to Chromium |
| --- | --- | --- |
| 1,232, before | none | 52; 63,440 |
| 1,196, the most that Firefox 140 takes | 11 bytes | 53; 62,540 |
| **1,184** | 20 bytes, which is any | 54; 63,072 |

1,196 saves 1% of the packets and costs 0.8% more bursts, so the size that fits every QUIC client is nearly free. That is arithmetic; only 1,184 was built.

The manifest no longer had space for 63 hashes of 16 bytes. Parts of 55 packets would have changed every packet mask and added signatures.
The hashes have 14 bytes instead. A forgery needs a second preimage of one given hash within the 30 s window, because the hashed header names the
packet's position. The 126 bytes that this frees also hold the extensions.

Messages between servers keep 1,232 bytes. A stored revocation of 128 tokens has 1,185 bytes, and must still travel in one datagram.

## Cost

Simulated: 400 viewers on six seeders of one core for 20 s, seeds 11 to 13. No run skipped any of its 7,500 or more segments.

| links | overhead, 0.3.0 | overhead, version 4 | modeled CPU | if the cost per packet followed its size |
| --- | --- | --- | --- | --- |
| clean, 30 ms | 5.8 to 6.0% | 6.4 to 6.5% | +2.9 to +3.2% | +1.4 to +1.6% |
| 0 to 10% loss, 20 to 280 ms | 11.8 to 12.0% | 12.5 to 12.8% | +1.9 to +2.0% | +0.6 to +0.7% |

These include the new framing and the longer commits. The size alone explains 0.5 points of overhead: 1,212 / 1,168 against 1,260 / 1,220.

The model's 0.3 us a packet was measured with the former size. In a loop of `UDP_SEGMENT` sends on loopback, the cost follows the bytes. Each
cell is the median of 201 alternating rounds, in three runs.

| burst | us |
| --- | --- |
| 52 packets of 1,232 bytes | 5.95, 5.72, 6.22 |
| 54 packets of 1,184 bytes | 5.90, 5.72, 6.13 |

The slope per packet was 0.95, 0.96 and 0.92 of the former one, and the size ratio is 0.961. Scaling the model to 0.288 us on that evidence was wrong, and was
reverted: the loop costs 0.11 us a packet and never splits a burst, so it covers only a third of the constant.

On real processes, Firefox 140.9 played 18 and 19 segments in 20 s. Chromium and Firefox both started through a link that drops IPv4 packets above 1,280 bytes.

## What the shift exposed

23 tests failed at first, 22 of them in the simulator. The first guess was that all were chance. Running the same scenarios on many seeds with both versions gave three kinds.

| scenario | failing seeds, 0.3.0 | version 4 | cause |
| --- | --- | --- | --- |
| A slow publisher of a large pool restarts | | | A regression: fixed directory pages held six records instead of eight. A page now fills its datagram, with up to ten. |
| A site is cut off together with its feed | 7 of 80 | 7 of 80 | An old bug. A viewer whose commit was briefly overdue adopted a higher epoch with only older media. Fixed in `EpochGate`. The first attempt blamed the senders' silence, and changed no seed. |
| Jobs wait for a predicted segment | 31 of 60 | 30 of 60 | A known issue; the test's one seed was lucky. |
| A stall of all seeders on a shared core | 0 of 16 | 5 of 16 | The CPU cost. 0.3.0 with 2.2% more viewers fails 4 of 16. |
| A restart of them | 3 of 16 | 6 of 16 | The same: 7 of 16. |
| Half of the CPU for 5 s | 0 of 16 | 7 of 16 | The same: 3 of 16. |

The last three rows were measured at 0.3 us a packet. Those tests, and those of a pool that is exactly full, have less than 2% of margin, so some of them failed at 0.288 us too.
[full-pool-admission.md](full-pool-admission.md) covers the full pool.

## Recovering the CPU margin

Simulated, at 0.3 us a packet. A lossy viewer causes 11.5 sent and 6.5 received messages a second, about as many as with 0.3.0.
No constant still assumed 52 packets. Each option ran alone on seeds 1 to 6, which is too few to rank the small effects.

| option | utilization before a 2 s stall | violations after it | utilization before half of the CPU is lost | late skips after it |
| --- | --- | --- | --- | --- |
| None | 0.845 | 64 | 0.856 | 10 |
| **Ranges of three bursts instead of two in a CPU backlog** | 0.839 | 44 | 0.859 | 5 |
| **A CPU-limited seeder fills a burst with later jobs that fit** | 0.845 | 48 | 0.853 | 0 |
| **Routine probes at half the rate while senders are CPU-limited** | 0.836 | 65 | 0.847 | 0 |
| Ranges of at least one full burst at CPU-limited senders | 0.845 | 90 | 0.855 | 5 |
| The next segment fills a segment's last burst in a backlog | 0.845 | 64 | 0.854 | 2 |
| A longer wait for the part that fills a burst | 0.841 | 1,076 | 0.844 | 0 |
| All six | 0.828 | 105 | 0.833 | 0 |

The three in bold stayed, and together give 0.828 in the first column. The longer wait saves the most on clean links, but one seed had 1,036 violations,
whose cause was not examined. Fewer probes halve the valid offers that a viewer holds in a large pool; that cost was not measured.

The three tests of faults on a shared core are regular tests again. Two remain expected failures. After half of the CPU is lost, seed 8 has one late skip.
The crowd on one core keeps over 850 viewers again with its seed, but the early viewers now skip 2 segments with that seed, and none with seeds 2 to 8.

The final build on seeds 1 to 16 follows. The options were chosen on seeds 1 to 8.

| scenario | failing seeds |
| --- | --- |
| A stall of 1 s on a shared core | 0 |
| A restart there | 2 |
| A stall of 2 s there | 1 |
| Half of the CPU for 5 s | 2 |
| A stall of 2 s at 83% utilization | All 16, and 4 exceed the 12 violations that its expected failure allows. |
| A stall of 2 s at 39% utilization | 4, with one skip each |
| The crowd on one core | 8 keep only 844 to 850 viewers, and in 1 the early viewers skip. |

The tests of the last three scenarios therefore depend on their seeds.

## The cost on real processes

One Zen 3 machine, three alternating runs, no skip in any:

```sh
bench/capacity.py --systems braidcast braidcast-match --repeats 1 --viewers 2500 --duration-s 15 --client-core-count 16
```

| viewers per seeder core | 8cdb8fd | ad2ddd3 | medians |
| --- | --- | --- | --- |
| clean links | 5,419; 5,488; 5,016 | 4,964; 5,204; 4,842 | -8.4% |
| the links of `match` | 4,245; 4,558; 4,063 | 4,206; 4,256; 4,672 | +0.3% |

On clean links that is more than the model's 3% and than the 4.5% of additional packets. The runs of one commit span up to 12%, and
the second commit also has the dispatch by stream and the new framing, so the size's own share is not isolated.
