# Admitting and isolating streams

A pool took any 64 streams, whatever they cost. Figures are simulated unless they say otherwise.

## Who refuses

| option | assessment |
| --- | --- |
| The seeder that grants the lease | Not built. A file is read only once seeders have registered, so the rate is unknown then. |
| A refusal that spreads with the catalog | Not built. One small seeder would end a running match everywhere. |
| Each seeder, by measured rates, at each Unix second | Built. Equal seeders agree, and the publisher exits below three. |

- The first version remembered the highest count of fed seeders, so that a takeover would not look like a rise of the copies. A publisher may feed
  everyone at its start, so the count now follows the replies while a stream is new.
- A test with caps of 1 Mbit/s and streams of 150 kbit/s skipped 76 segments and refused nothing. The cause was not traced; control messages are not in the budget.
- When one of four streams rose tenfold, the others' viewers skipped 115 segments. With its viewers treated as new ones, they skip none.

## Admission across restarts

The first design kept the admission in the replica, so a restart or an empty window made a stream new again. Only the last option was built.

| where a restarted seeder gets it | assessment |
| --- | --- |
| The signed position alone | It shows that a stream is old, but not its admitted rate or its size. It remains the fallback. |
| A file | A seeder with an empty disk needs the same answer. |
| A rate in the lease, merged by maximum and covered by the digest | One idle seeder would admit a rise for the whole pool. Seeders of 0.4.0 would compute other digests, and exchange all leases twice a second during an upgrade. |
| A report beside each digest and lease, which a seeder adopts only while it has no rate of its own | Built. It needs no merge rule, and old seeders skip it. |

The report also has the present rate, so a seeder that has refused a stream can tell when it fits without fetching it. A replica that only registers and watches the commits was rejected for that, because the publisher would wait for its acknowledgements.

Rates are estimates, so they only decide early. The limit itself is on bytes, and is checked whenever the media received since the last check could have used up the room. For an
admitted stream, the first 3 s after a restart or a pause do not count as a rate, because a single keyframe's segment can have several times the mean.

The overhead is a model. The resident size was rejected, because it does not fall when a stream is stopped, and because anyone who opens sessions could then end a stream.

## The CPU estimate

On real processes and eight cores, `fifty_streams` refused switching viewers, and skipped 162 of 15,986 and 154 of 15,907 (seeds 1 and 2). The simulator
skipped none on those seeds. The estimator now counts a replica as six times its rate in sent media, and seed 2 skipped 0 of 16,021, with one brief refusal.
Timing the replicas' calls was rejected, because that omits the kernel's receive path.

## The cost of a viewer

`bench/streams.py`, real processes on a busy machine, three alternating runs. An idle stream takes 0.34 to 0.45% of a core.

| microseconds per viewer-second | 1 stream | 50 streams |
| --- | --- | --- |
| A zero-copy arena of 4 MiB | 104, 108, 108 | 150, 291, 374 |
| An arena that keeps parts for 4 s | 139, 139, 136 | 188, 166, 166 |

The small arena held 44 parts of about 350 a second, and copying them again led the profile. The second row also has other changes and another machine load, so the rise
with one stream is unexplained. That arena still emptied itself at once, and so copied the live parts again.

`PartCopies` keeps two generations and discards only the older, so each part is copied once. The benchmark now measures the idle cost before and after the viewers.
These runs alternate, with 3,000 viewers on four seeders that share two cores of a busy machine. Nothing was skipped.

| microseconds per viewer-second | 1 stream | 50 streams |
| --- | --- | --- |
| A zero-copy arena of 4 MiB | 93, 87, 87 | 229, 165, 194 |
| Two generations of up to 32 MiB | 93, 77, 85 | 80, 140, 67 |

One stream costs no more, so the earlier rise was probably the machine's load. With 50, the medians differ by -6% and the means by 13%. The method cannot resolve 10%: the viewers' 0.25 cores
are the difference from an idle load of 0.7, which varied by up to 0.12 within a run, or 40 microseconds.

An idle machine resolved it, and **0.4.0 misses the target of 10%.** With 4,000 viewers, six pairs of runs at two commits gave 131 and 193, 154 and 208, 152 and 182,
138 and 195, 140 and 166, and 126 and 178 microseconds: 19 to 47% more. The equal medians above were noise. The difference is about 0.05 cores for each seeder. If it is
a cost for each watched stream, it falls to 10% at about 4,000 viewers on a seeder, which was not measured.

A profile with only 800 viewers on three seeders shows what remains: the first copy of a part and its fresh pages, about 0.3 ms for each second of a watched stream.
That is 55 microseconds a viewer there, and by calculation 4 for a thread with 4,000 viewers. Letting the kernel copy the bursts of streams with under five viewers would save
about half of it in the first case and nothing in the second, so it was not built.

## Pages that the hypervisor takes back

Real processes on a loaded Zen 5 virtual machine: 600 viewers on three seeders that share one core. Equal runs differ by 30% there, so the evidence is the profile, as the
difference between one with viewers and one without.

With 32 streams a viewer cost 640 microseconds a second, against 372 with one, and **193 of the difference was the zeroing of the arena's huge pages.** I first planned to allocate the parts
in huge pages and delete `PartCopies`. That would only have moved the faults into the idle cost, and long-lived parts would have held whole pages. A loop of `madvise` and faults then showed the cause:

| a huge page that is touched again | fault |
| --- | --- |
| At once after its release | 0.07 to 0.12 ms |
| After 0.6 s, in one round of three | 7.5 ms |

The kernel reports free pages to the hypervisor, which takes them back. `PartCopies` released a generation of 32 MiB at once, and needed seconds to touch it again. The cost comes and goes with the
machine's other allocations: another run of the old code, with 24 streams, had only 10 microseconds of it. That also explains the 291 and 374 above.

| change | its own gain | kept |
| --- | --- | --- |
| `AppendBuffer` releases a page just before it writes it again | Zeroing: 13 microseconds a viewer with 24 streams and 6 with one, in one run each. No byte that the kernel references is overwritten, as before. | yes |
| Reusing pages after a timeout, without the kernel | Not built. A paused receiver on the same machine would read overwritten packets. | no |
| `ReplicaStore` keeps its entries in a vector, and `SegmentWindow` marks settled slots | The tree walks and `get_holdings` fell from 620 to under 50 microseconds per stream-second, of about 5,900. The total's change is within the noise. | yes |
| A window entry holds its part pointers inline | Not measured. `find_part` took 15 microseconds a viewer with 24 streams, and 1.4 with one. | yes |
| The benchmark waits until the windows are full | Its first idle figure included the page faults of growing windows, and its second did not. | yes |

**What stands in the way.** The rest of the difference is cache misses at the first use of each part: the lookup (20 microseconds a viewer), the copy into the arena (11), and `splice`'s reads of
its bytes and page structures (26). With 24 streams and 25 viewers for each, a viewer cost 436 against 372, in single runs at different times.

**The target of 10% is still unconfirmed.** These runs of `bench/streams.py --viewers 4000 --duration-s 10 --client-core-count 10` alternate on a 32-core Zen 3 virtual machine that ran nothing else,
but whose host was busy. Both executables ran under the harness of 955d810e. No run with one stream skipped a segment.

| version | microseconds with 1 and 50 streams | difference | idle cores with 50, before and after | skipped with 50 | core-seconds of waiting for the host, of 5,900 |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 132, 176 | +33% | 0.82, 0.70 | 0 of 70,909 | 1 |
| 955d810e | 167, 248 | +49% | 0.92, 0.94 | 6,487 of 67,586 | 271 |
| 0.4.0 | 176, 214 | +22% | 1.00, 1.06 | 10,887 of 67,149 | 183 |
| 955d810e | 186, 170 | -9% | 0.86, 0.89 | 2 of 71,686 | 323 |
| 0.4.0 | 169, 194 | +15% | 1.01, 0.95 | 244 of 68,917 | 10 |
| 955d810e | 166, 118 | -29% | 0.80, 0.57 | 0 of 73,409 | 3 |

The medians differ by 2% for 955d810e and by 15% for 0.4.0, but equal medians have been noise before. In the only run of 955d810e with little waiting, the idle load fell by 0.23 cores, or 57 microseconds
a viewer, so the machine probably became faster between its two halves. Running both stream counts at once on the same cores, as `bench/compare_seeders.py` does with two executables, would cancel such drift. That was not built.

An idle stream's time is 22% signatures and hashes and 23% system calls for datagrams. Each replica sends its own inventories ten times a second. One inventory for all streams would need a wire extension, and was not built.

## After the loss of a site

| change | catalog seed 7079, skips in four seeds | `site_loss` at a scale of 0.25, four seeds | 150 seeders, two seeds |
| --- | --- | --- | --- |
| None | 167 | 42 | 4, 7 |
| Gateways by stream, and substitutes for silent peers after a takeover | 98 | 27 | 9, 12 |
| And reservations that add up to one copy | 74 | 14 | |

The substitutes did not help the large pool and were removed; the other two were not measured without them. `recovery` still fails in one and in three of the four seeds.
Seed 7079 still breaks `recovery`, with 26 skips of 1,246, when the publishers' site pauses. Viewers and copies then take 75% of the remaining caps, of which the checker counts only the viewers' 34%.
With caps of 55 instead of 46 Mbit/s it passes with 3 skips, with 90 it has none, and with the publishers in another site it has 1. A successor publishes the open segment again,
and seeders cannot reuse its parts as viewers do, so the copies' backlog is 1.8 s and precedes the viewers'. Untried: feeding all seeders of the publisher's own site, which it does not know.

In the large pool, most seeders hold the successor's first segment 0.2 to 0.5 s after its commit, which suggests the mesh's hops.
