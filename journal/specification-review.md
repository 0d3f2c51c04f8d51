# Review against specifications and library documentation

## Problem

The MPEG-TS and HLS code was written without the specifications at hand, and tests share their code's assumptions. This
review compared the code with the texts. "Agrees" below means read against the source, not tested.

## Sources opened

| subject | source |
| --- | --- |
| RFC 5348 | Sections 4.2, 4.3 and 5.2 (from the interpolation) to 5.5, in the English text of the `tex2e/rfc-translater` repository |
| RFC 8216 | Sections 3, 3.2, 4, 4.1, 6.2.1 and 6.2.2 |
| ITU-T H.222.0 | Section 2.4.3.3 as several demultiplexers quote it, and biTStream 1.5's `ts.h` and `pes.h`. The standard itself was not available. |
| Linux | `udp(7)` and `socket(7)` of man-pages 6.03; the later patch that adds `UDP_SEGMENT` to `udp(7)`; `udp_send_skb`, `udp_v6_send_skb` and `udp_cmsg_recv` |
| libsrt 1.5.1 | `srt.h`; `API-functions.md` on startup, binding and listening; issue 2764 and pull request 2765 of `Haivision/srt` |
| libsodium 1.0.18 | its headers, and the documentation of `sodium_init` as its bindings quote it |
| OpenSSL | commit 6ebdbba, which documents in-place `EVP_EncryptUpdate` |
| cpp-httplib | `SocketStream::is_writable` in two versions |

## Disagreements

| text | the code did | result |
| --- | --- | --- |
| RFC 8216, 6.2.2: the media sequence number never decreases. | When the target duration grew, the playlist listed older segments again: 5, then 0, in the new test. | Fixed. |
| H.222.0, 2.4.3.3: a packet may be sent twice. | It tolerated the repeated counter, but parsed the payload again, so one frame counted as two. | Fixed for the boundary stream. The payload is compared too, because a restarted encoder repeats the counter once in 16. |
| H.222.0: `discontinuity_indicator` permits a counter jump. | It logged packet loss. | Fixed. |
| libsrt after 1.5.1 refuses to bind `[::]` while `SRTO_IPV6ONLY` is unset. | It left the option unset, which works on Debian 12. | Fixed, but not run with a newer libsrt. |
| RFC 5348, 5.4: with k < 8 closed intervals, `I_tot0` ends at `I_(k-1)`. | It added `I_k`, so a path recovered more slowly from its first losses. | Fixed. |
| RFC 5348, 4.3: after a loss in a data-limited interval, the limit is the halved receive rate, and the floor is one packet in 64 s. | The limit is twice that, and the floor is the initial rate. | Kept, and stated in `tfrc.h`. It favors the `tfrc` baseline, and the default policy does not use it. |
| RFC 5348, 4.3 recommends a round-trip gain of 0.1. | The gain is 0.25. | Kept. The RFC calls the value uncritical. |
| RFC 8216, 3.2 and 6.2.1: one program, a constant target duration, and segments that outlast the playlist. | All programs are kept, the target can grow, and `watch` exits at the end of the stream. | Kept. `docs/players.md` states all three. |
| RFC 8216, 6.2.1: a new playlist appears 0.5 to 1.5 target durations after the last. | One appears for each group of pictures, and none during a skip. | Kept. A live stream cannot do otherwise without re-encoding. |
| H.222.0, 2.4.3.3, for tables | A duplicate packet inside a PAT or PMT of several packets fails the CRC. | Kept. The next repetition of the table replaces it. |

## Agrees

- RFC 5348: the initial window of 4,380 bytes, the rule for a new loss event, the interval weights, and history
  discounting with a threshold of 0.25.
- RFC 8216: the discontinuity sequence number, a playlist of at least three target durations, the retention of unlisted
  segments, a PAT and a PMT in each segment, and the content type.
- `UDP_SEGMENT`: a burst has at most 49 datagrams and 60,368 bytes, against limits of 64 and 65,507. The kernel returns
  `EIO` without checksum offload, and `EINVAL` or, in newer versions, `EMSGSIZE` above the MTU; the fallback handles all
  three. The `UDP_GRO` control message is an `int`.
- libsrt: `srt_startup` and `srt_cleanup` are counted, and the receive buffer has `SRT_LIVE_MAX_PLSIZE` bytes.
- libsodium: the BLAKE2b and SipHash key and output sizes, and `sodium_init` before `main`.
- OpenSSL permits identical input and output buffers.
- cpp-httplib: `is_writable` waits for the write timeout, and the newer version also fails for a closed peer.
  `http_output.cpp` relies on both, so check it when that library is upgraded.

## Not checked against a text

The NAL unit and SEI syntax of H.264 and HEVC, the stream type table, and Sections 3.1, 4.4 and 6 of RFC 5348. The sample
streams from ffmpeg exercise the first two.

## Reading the fetcher for a lying seeder

Three lies were suspected from reading, and each now has a case in `tests/sim/integrity/lying_seeder_test.cpp`, at a 2 s live delay.

| lie | suspected effect | without the fix |
| --- | --- | --- |
| One sender's round trip rises to 1.5 s. | Every time budget uses the longest round trip. | 1 skip; none with it. |
| It announces parts that do not exist. | Honest senders look late, and the segment is abandoned. | No skip, so the guess overstated the harm. |
| It welcomes and then resets every connection. | It keeps a sender's slot for ever. | No skip. The test does not observe the slot. |

## Checks that were relaxed after a failure

| change | as strict as the promise? |
| --- | --- |
| The audit counts only traffic through the relay as a corrupt seeder's. | Yes. Only the harness's own probe bypasses the relay, and a mutation still trips the check. |
| The audit gave a viewer one live delay after a split to report the other side's segments, and excused any unreported segment of a split. | No. Both are tightened: 2 s, as for any viewer that was cut off, and no excuse for a segment of which the viewer received three bursts. |
| `ViewerChecker::is_superseded` requires no report for a segment that the next epoch does not follow. | No. It also excuses a viewer that had seen the segment, which `docs/guarantees.md` does not. Such segments still count as skipped, and the audit now checks the case. Since replaced; see [promise_checker.md](promise_checker.md). |
| `ViewerChecker::is_exempt_segment` leaves out of `recovery` a segment that a publisher outage held up. | It is a third exemption beside the promise's two, but no viewer could have played that segment, and it still counts as skipped. Since narrowed. |

With the tighter audit, `split_network` passed with seeds 1, 4 and 7, and `split_audience` with 1 and 4. With seed 7, one
viewer never reported one segment: 1 of 766 items. On the final code that failure is the audit's error: it counted bursts
that the partition had discarded. It now counts only delivered bursts, and requires a report after one, or three on an
emulated link. All 15 scenarios pass with seeds 7 and 11; see [promise-check.md](promise-check.md).

## Second review of changed checks

This covers every changed test and check after commit e8b5f6c, and three older changes. It replaces the last two rows of
the table above. "Probed" means run against an altered record or a lying node; the other verdicts are from reading.

| change | against the earlier check | verdict |
| --- | --- | --- |
| Utilization as an exact step function, without viewers that are down | Stricter | Faithful. |
| Utilization scaled by the segments within one live delay | Either, by the sizes | Faithful. It assumes 1 s segments, which every scenario has. |
| A seeder's lost and corrupt packets are no capacity | Laxer | Faithful: they must be sent again. |
| Exemption for an outage of the publisher or the pool | Stricter, except in one case | A third exemption beside the promise's two. Probed: at a 2 s live delay, a 10 ms outage exempted a segment that was published on time, which the old rule counted. Under both rules it exempts a segment that is never published. |
| `is_superseded` is replaced by the time at which the viewer learned of a segment | Stricter | Faithful. A viewer that sends but receives nothing still counts as cut off. |
| `load` takes deadlines from clock readings | Later by the 200 ms release guard | Faithful. The error is the least one-way delay. |
| Media with numbers in two epochs | Stricter | Faithful. Playing it twice now fails, and each number needs its own holders. |
| The publisher's copy ends with its process, and not with any fault | Stricter for a pause, laxer after the stream's end | Faithful. |
| The audit dates a split viewer's knowledge by Welcomes and Statuses | Laxer in time, stricter about missing reports | Faithful. It overlooked the bursts of later segments, which now count too. |
| A seeder raises the quorum after 1.5 s, for 3 s | Stricter | Faithful. |
| The Status size bound, 70 to 80 bytes | 10 bytes more | Exactly the least size of the three new fields. |
| `Holdings`, `DirectoryChange` and `HeartbeatSessionTest` | The same assertions | As strict. The heartbeat phase has a test of its own. |
| The margin of the random restoration test | A new test | Laxer than the promise; see below. |
| The crashed sample's duration follows from its size | The same 0.4 s tolerance | As strict. The expected value does not come from the code under test. |
| 7 and 4 copies in the last round, for 6 and 3 | Exact values | As strict. They follow the risk constant, which fell from 2e-6 to 5e-7. |
| The loss average 0.026906 is replaced by 6/173 | The same formula and tolerance | As strict. With discounting always on, the old input gives 0.021957, which is tested. |

### The restoration margin

Of seeds 1 to 500 (simulated), 8 violate `replication`, and the margin excuses all 8. None is among the 40 that
`make test` runs. With the full link rates, two round trips and 50 ms, four of them have a load under 1: seeds 88, 372,
421 and 426, at 0.70, 0.52, 0.91 and 0.93. So the margin describes this protocol, and not the links' limit. The test also
compares counts, and in two of the 8 it would have excused one more violation of any kind.

### New code that handles network input

| finding | result |
| --- | --- |
| The network fuzzer never edited an Inventory. | Fixed. |
| `UplinkEstimator` kept the first 64 reports of an interval, so 16 connections that poll often formed its quorum on a seeder of any size. Probed: 16 of 416 reports lowered the capacity to 20%. | Fixed. A viewer that holds a quarter of a seeder's connections can still do that. |
| One seeder that announces an edge 100 segments ahead, with a publisher paused for 6 s. Probed with 40 seeders and 80 viewers: 294 `deadline` violations, against 0 with an honest seeder, and no more skips. | Fixed for that lie. A plausible one now costs skips; see [skip_reports.md](skip_reports.md#false-edges). |
| A false edge between two epochs causes up to 128 reports even while signed records arrive, and can mark a gap as reported. | Fixed while a second seeder is heard. |
| An Inventory's sender is not compared with its source, so one seeder can answer for both witnesses of another and hide a deficit, or fill its 32 contacts. | Open. |
| An Inventory's invitation and recipient are not checked against a replay. The reply goes only to a signed address, but can be over three times the probe's size. | Open. |
| False invitations to every seeder, five times a second. Probed at live delays of 2 s and 4 s. | No skip and no violation. |

The state of `HolderMonitor` and `SkipReporter` is bounded, and the message fuzzer covers every new decoder.

## Third review of changed checks

This covers the changed tests and checks after commit f08eb73. All figures are simulated. A verdict without one is from reading.

| change | against the earlier check | verdict |
| --- | --- | --- |
| The outage exemption ends with the outage, plus one transfer and one one-way delay | Stricter | Faithful: the arrival time is a lower bound. It is still a third exemption beside the promise's two. |
| The viewer-link exemption covers one segment's lifetime, without path loss | Stricter | Faithful. |
| Utilization includes the quorum's copies for isolated seeders | Laxer | Justified: at most four copies, which only seeders can send and without which nothing is published. |
| A draining seeder is capacity; isolated seeders raise the quorum | Stricter | Faithful. |
| The holder audit waits 10 s for a Welcome | Laxer | Reverted. The late Welcome was a defect of the seeder, since fixed. Without the wait, the scenario that found it passes on 40 of 40 seeds, and search seeds 700001 to 700600 gain no violation. The audit's use of the Welcome's nonce stays. |
| `mixed_faults` permits a paused viewer's gap from 4 s before its pause | Laxer, for the first pause only | Justified: every other pause has that allowance, and no viewer can play while it is paused. |
| `tight_restoration` permits a gap | A new scenario | Justified: 21 viewers need about 98% of the one seeder that remains, and no publisher runs. `replication` is still checked. |
| `ReplacementTest`, from 5 s to 10 s after it failed | Laxer | **Not justified.** The five seeds take 1.2 to 6.1 s, so 5 s fails, as it has in the audit. The defect is open. |
| The isolated small seeders' test, from one skip to two | Laxer | Reverted; it passes with one. |
| Three `ReplicaStoreTest` cases set `commit_delay` to 2 s | The same eviction times | As strict: that and the 1 s clock error replace a constant 3 s. |
| The Inventory replay test | Stricter about duplicates | It no longer covered an expired echo, which now has a test. |
| The restoration margin: 90%, five round trips, 100 ms | Stricter | Still laxer than the promise, which has no margin. |
| `DelayedTrainReturnsToItsSchedule` became `DelayedTrainDoesNotBecomeABurst` | Exact values | As strict, for a deliberate change of behavior. |
| Tests deleted with `EdgeFilter`, `PacketPairEstimator` and the estimator of viewers' reports | Their subjects are gone | Justified. False edges are now tested with three leads and with only the liar heard. The new estimator is tested with one liar only; see below. |
| The Status size bound, 80 to 72 bytes; the collapse test counts from 18 s | Stricter | Faithful. At 91% utilization that test checks no failure for `recovery`, so its skip count is what matters. |
| Impossibility proofs | No violation is removed, and the run still fails | True bounds at the mean loss. The pool's proof and that of `replication` show that one violation was unavoidable, and label all simultaneous ones, so count labelled scenarios and not labelled violations. |
| `KeepsUsingDrainingSeedersWhileTheOthersAreFull`, from no skip on three seeds to under five on eight | Laxer | Reverted to no skip, on all eight. It now checks the promises too. |
| `SeedersFollowAFallOfTheirLinksRates`, from 15 links of 2 Mbit/s to 10 of 3, with more viewers and seeds | A milder fault | The first case is back beside the new ones, with its first seed. It breaks `recovery` on one of the seeds 1 to 6. |
| The uplink estimate's tolerance, from 1% to 2% | Laxer | Justified: the test now rounds arrival times, and the estimator's own tolerance is 2.5%. The error is 1.6% at 200 Mbit/s. |

### Chosen seeds

Several new tests pin seeds that failed before their fix. They guard that fix, but do not show that the scenario is solved.
These break a promise on some of the seeds 7001 to 7020, at commit 4a4ae6d; six others break none.

| test | failing seeds of 20 |
| --- | --- |
| `LargeSegmentsSurviveFailuresOfAQuarterOfThePool` | 6 |
| `GivesUpTheBacklogWhenMostOfThePoolReturns` | 1 |
| `FindsTheFewSeedersThatRemain` | 1 |
| `BacklogDoesNotOverflowANarrowLink` | 1 |
| `AmpleRateFetchesSegmentsWithFewRepairRounds` | 1 |

### Findings in new code that handles network input

As found at commit 4a4ae6d.

| finding | evidence |
| --- | --- |
| The uplink estimate has no floor, and the interval between trains grows as it falls. | Two lying peers left it at 8 bit/s, with the next train 16 h away: in 20 of 20 runs with 5 peers, and 7 of 20 with 12. One such liar: 0 of 40. |
| Train IDs come from SplitMix64, and answers are taken from any source, so one peer can answer for all. | One output gave the next. The whole attack was not run. |
| A replayed UplinkProbe is answered without limit, ahead of media. A replayed Inventory probe likewise gets a challenge. | 7,000 UplinkProbes a second at each of 8 seeders of 3 Mbit/s: 48 of 75 segments skipped, and none with a wrong MAC. |
| A corruption report counts on any request, and not only on a closing one. | Eight requests on one connection made a seeder with 24 viewers advertise corruption. |

The new parsers bound every count and shift. An answer to an UplinkProbe is no larger than its request, a challenge and
its Hello stay within three times the probe, and trains pass through the upload cap's bucket.

Commit e6e9a17 fixes all four. Repeated on it, the estimate recovers in 40 of 40 runs with two liars, and the replay causes
no skip. Two limits remain, from reading. Two lying peers can lower an estimate to 100 kbit/s while they lie. Replayed and
honest probes share one budget, so a sustained replay can deny a seeder's peers their answers and challenges.
