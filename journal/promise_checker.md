# The promise checker

## Problem

One checker had to serve 200,000 simulated viewers, 90-minute runs, and 1,000 machines whose records are copied to one
place, in under 48 MiB. A log of events fails all three: 200,000 viewers play 24 million segments in two minutes.

## Design

Each node has a recorder that decides what it can alone and keeps a summary; one merge decides the rest.

| fact | options | choice |
| --- | --- | --- |
| Played on time | Keep each play's time, or compare at once. A viewer's machine does not have the source's ingest times. | Compare at once with the ingest time in the signed commit. Each thread also keeps the latest play of each segment, and the merge compares that with the source's own record, so a publisher that lies about time cannot hide a late play. |
| Right bytes | Decrypt and hash every play, or once per thread. | Once per thread and content. Other plays are compared with that ciphertext: by pointer in the simulator, with `memcmp` on real processes. |
| What was played | A bit per segment, or runs. | Runs: one for a viewer with no skip, however long the match. |
| Who served a viewer at a failure | The viewer's `SenderEvent`, which is a claim, or packets. | Spans of media packets per sender. |
| Whether a seeder holds a segment | `StoredEvent`, which is a claim; packets received; a client that fetches. | The last two together. Packets show that it could have the segment, and the audit that it still serves it. |

The audit is a decorator inside the seeder's process, not a node of its own, so the simulator and `lab` needed no extra
host and a partition cannot fail it. It costs one packet per segment. The age at which it asks depends only on the
segment number: with independent ages, a pool that forgets segments after a while would still show three good holders.

Records are cereal archives under zstd. Measured: 9 kB per machine with 40 viewers and 3 seeders for 60 s, and 20 kB
with 103 viewers for 72 s, logs included. The worst seen was 34 kB, for 100 viewers that skipped two thirds of 35 s.

## Wrong guesses

- The first `recovery` check exempted only segments that were never published. A paused publisher publishes its last
  segment when it continues, too late for anyone, and an unrelated seeder failure then tripped the check in 7 of 300
  random scenarios. It now exempts a segment that an outage of the publisher or of the pool held up.
- With machines that fail, the skip ratio alone said nothing: the killed machine's own viewers and the one segment that
  the publisher lost were 84% of the skips in the first 100-machine run. The report now also counts the rest apart.

## Reading the checker against the promises

A line-by-line comparison with the six promises found these differences. Each has a test that fails on the old rule.

| old rule | effect | now |
| --- | --- | --- |
| No report for a segment that the next epoch does not follow. | Excused a viewer that had seen it. | One rule for all segments: a report is due once the viewer has learned of it. |
| No report for an unpublished segment; a partition extended the limit like a pause. | Hid that a viewer reported only the first of several unpublished segments. Three tests failed at once, and 90 of 1,000 random scenarios. | Both removed. |
| Media with a number in two epochs was one segment. | "Both played and skipped" on a correct viewer; playing it twice passed; the two numbers' holders added up. | Each number is checked alone, and played media must advance. |
| Utilization in whole seconds, with viewers that were down. | Up to 1 s more exemption on each side, and a restarted seeder counted up to 1 s early. | An exact step function. |
| Utilization at the nominal media rate. | With a size variation of 0.3, a real 98% counted as 89%, and a real 80% could be exempt. | At the real mean size of the segments within one live delay. |
| A seeder's lost and corrupt packets counted as capacity, and a publisher kept its copy after the stream's end. | Violations that no system could avoid. | Both corrected. |
| Any outage within 1 s of a segment that was unpublished after 1.5 s exempted it. A dead standby, or a dead primary after the takeover, was an outage. | Hid the skip of a segment that is published 0.6 to 1.3 s before its deadline, when a pool of three resumes. | Only a segment that could not have arrived, and the report counts them. |
| A seeder raised the quorum only after 3 s. | Excused a small quorum for twice as long as registration takes. | 1.5 s, with no violation in 800 random scenarios. |
| A narrow link anywhere in the 10 s exempted all of them. | Excused earlier skips. | From that moment on. |
| A skip whose deadline followed the viewer's exit was ignored. | A viewer exits 15 ms before the last deadline, so the last segment was never checked. | A reported skip counts. |
| Holders were sampled every 50 ms; any publisher fault lost the publisher's copy; a restarted seeder acknowledged twice. | Up to 2.05 s passed. | Exact. |
| `load` took the last play for the deadline. | Viewers release 200 ms early, so a report 874 ms after the deadline counted as late. | From the seeders' clock readings. |
| A viewer that missed a whole epoch owed reports for all of it. | It cannot know where that epoch began. | Only for the segment that the next epoch names. |

The first bound for "could not have arrived" was one round trip plus the transfer on the viewer's link. It ignored that
all viewers need the late segment at once: a pool at 55% utilization takes 0.55 s to send it, against 0.08 s for a
50 Mbit/s link. The bound now has that time, and one repair round on a lossy link.

That bound is an ideal, and the viewer misses it when a partitioned publisher returns after 1.5 to 4.7 s. In 144 such
runs with one seeder failure, 474 of the 2,260 skips of published segments break `recovery`. A bound 0.5 s longer would
leave 87, and 1 s longer 29. The viewer has no standing request for the later segments of the backlog, which costs a
round trip. Planning at the pool's real spare rate, giving up sooner and doubling the top rate each changed under 10%.

The first version of that rule let a 10 ms outage exempt a segment that was never published, and at a 2 s delay one that
was published on time. An outage now explains at most 1.5 s after its end, unless the epoch ended with it.

Removing the 1 s after an outage altogether failed the random test: a restarted publisher discards the segment that
begins before its epoch does. The allowance stays for segments without a number only.

## The search over random scenarios

The random test draws lightly loaded pools of 8 or more, wide links and small faults, and it passed. The first 1,000
scenarios of `bench/search_scenarios.py` broke `recovery` in 196, `deadline` in 90 and `replication` in 26. Rerunning
each failure without its faults separated the causes: overload, narrow links, small or overstated caps, the backlog after
an outage, a step in the round trip, and corruption on most seeders.

With other live delays, `recovery` broke in 95 of 264 scenarios at 2 s, 25 of 124 at 3 s, and 14 of 412 at 6 to 20 s.
The search also found that the parser refused `faults = []`.

## Separating defects from impossible cases

The search broke `recovery` in 89 of 1,000 scenarios and `replication` in 6, and the documents said that no system could
meet some of them. That was a guess, and it was wrong: none has a proof. The tightest cut of the 89 has a load of 0.81,
and 77 are under 0.5. The utilization and link exemptions already remove the cases that a cut could prove.

| expected proof | why it never applied |
| --- | --- |
| The eight largest caps are below the stream's rate. | The generator's caps are at least 0.3 streams. With fewer live seeders, utilization is over 90%. |
| Copies between small seeders use up their caps. | The promises need five copies, and the publisher's link carries 238. The rest is this protocol's choice. |
| The viewer knows no live address. | `recovery` applies only to a viewer that a seeder has served, and that seeder could have listed all members. It has no label. |
| The only holders cannot send the window in 2 s. | True of the actual holders in five of the six, at loads of 1.1 to 2.0. But a standby or restarted publisher ran in each, and could have fetched the window. |

The proofs cannot reuse the utilization's capacity, which is no bound: a cap permits a second's bytes in a shorter time.

## Second review of the exemptions

Each row was added to those above it, on seeds 900001 to 900500 (simulated), of which 47 broke `recovery` before.

| old rule | effect | now | scenarios that newly fail |
| --- | --- | --- | --- |
| A viewer that was down or narrow at any time from 4 s before the failure was exempt for all 10 s. Path loss counted against its link. An outage that began after the segment could have been published explained its delay. | Excused skips long after the cause had ended. | Only from the segment's ingest to its deadline, with the link's own loss; only an outage that begins within 0.5 s of the last byte. | 1 |
| An outage explained a publication up to 1.5 s after its end. | A slower publisher got more exemptions. | The outage's end alone. | 1 |
| A fetch took two round trips and the pool's time for the whole audience, at the mean size and without `set_link`. | That described this protocol. | Half the actual round trip and the segment's own transfer. The pool's time is a label. | 5 |
| A seeder was no capacity from its SIGTERM on. The transfer counted also when the bytes could have been fetched during the outage. Copies for isolated seeders were no load. | A restart of 0.4 s, with no gap in service, exempted four segments. | Capacity until its exit; the transfer from the first moment at which a seeder reaches the publisher; the quorum's relayed copies count. | 3 |
| Isolated seeders did not raise the quorum. | Would have passed three copies in a pool of 60. | They do. | 0 |

Two rules stayed. The link's demand uses the stream's mean rate: with real sizes, a link at 1.27 times the mean would be
exempt for every run of large segments, which is what the headroom is for. The 1 s for a new epoch is still this
protocol's margin, since a restarted publisher could keep that segment; without it 10 more scenarios fail.
Version 0.3.0 keeps it, and [the exemption is gone](weakened-tests.md#a-third-review).

### Media that a cut-off publisher ingests

The scenario format says that what the encoder produces while the publisher is "down" is not part of the stream. If that
covers a partition, the backlog that a returning publisher publishes is outside `recovery`. The checker keeps counting
it. The format gives a partitioned process as running, a deadline is defined by a publisher's ingest, and the report
counts these segments when they are played, so it cannot disown them when they are skipped. A pause needs no rule: the
simulator feeds no segment that begins during one. The text is ambiguous, and this is the stricter reading.

The bound has no request and no repair round either, because a standing request and immediate copies can replace both.
It is a lower bound, and nobody has shown a protocol that reaches it.

| reading, at 06c2894 on the same 500 seeds | scenarios that break `recovery` |
| --- | --- |
| As implemented | 45 |
| Without the segments that begin while their publisher is down | 38 |
| With a whole round trip for a fetch, and two on a lossy link | 45 |

### The audit's false positive

The false positive of search seed 20403 came from the audit. After a pause, a seeder of 160 kbit/s needed 3 s to answer
the Hellos in its socket, and the audit counted three attempts without ever having sent a request. Retrying the Hello
more often made it worse (123 voided claims, from 94). For a while, attempts counted only once the client was connected, or
after 10 s. Seeders now drop stale handshake replies, so that wait is removed.

## Limits

- A viewer "learns" of a segment from a Status or a Welcome. One that keeps sending but receives nothing is taken to be cut off
  for 20 s ([bugs/checker-excuses-idle-viewers.md](bugs/checker-excuses-idle-viewers.md)).
- The audit is a sample of one random packet per segment and seeder, so it finds lost segments, not single lost packets.
- If a machine's records are missing, too few holders cannot be proved, and such segments are counted as unverified.
