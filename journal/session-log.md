# The session log

A fan's token ID appeared in no log, and nobody could count unique viewers. A viewer uses 4 to 8 seeders and changes them, so no seeder sees a whole session.

## What a report holds

The rejected options were not built.

| option | assessment |
| --- | --- |
| Each seeder logs its own connections | The minutes count 4 to 8 times, and only the viewer knows its startup and stalls. |
| Increments, each to one seeder, as the metrics have | A killed seeder's share is lost, and a file that is listed twice counts twice. |
| **Totals of the session, under a random ID** | The reader keeps the newest, so records may be lost, repeated or reordered. |

A change of transport was first to begin a new session. Its last report would have gone over the transport that had just failed, and lost the very skips
that the fan complains of. The totals continue instead, and a period number lets the reader divide them between transports and tokens.

A viewer reports every 2 s to one sender, which keeps the newest report and writes it every 2 minutes and when the connection ends. Writing each report would be
2.7 billion lines for a million fans and 90 minutes; the generator's match has 58 million. The last report goes to all senders, because one of them may be dead.

At first viewers always reported. The 40 further bytes every 2 s changed the course of every simulation, and two tests that hold only on some seeds, beside known issues, each had one
skip (`SkipsEndAfterASlowdownBehindAShaper`, `JobsWaitForAPredictedSegment`). A Welcome now says whether its seeder has a log. A pool without one gets no reports, and a viewer
never reports to a seeder that would discard them. Scenarios have no log, so they do not cover the reports' bytes.

`BackgroundWriter` stops for good at its first error and takes formatted text. This log must resume after a full disk and follow a rename, so it has its own thread.

## Measurements

Real processes on a machine that other work kept busy, on four cores at a high priority.

| seeder's cost, 1,000 viewers on four seeders for 15 s (`measure_session_log_cost.py`) | without a log | with it |
| --- | --- | --- |
| CPU seconds per GB, six seeders each in three runs | 0.363 to 0.401 | 0.363 to 0.406 |
| Share of the CPU time outside the serving thread | 0.3 to 0.4% | 0.7 to 0.8% |
| `perf` samples in the log's and the reports' functions, of 1,650 to 1,860 | 0 to 1 | up to 3 |

The first row cannot resolve 2%. The other two give about 0.6%, for sessions that cause far more lines per second than a match does.

`audience-report` read the synthetic logs of 1,000,000 fans over 90 minutes (240 files, 57.6 million lines, 16 GiB, just written and so probably cached) in 25.8, 25.7 and 24.7 s, with 78 to 91 CPU seconds and
830 MiB. Its totals equaled the generator's. In `test_audience.py`, the played and skipped segments equal the viewers' own counts while two of seven seeders are killed.

The first plot of that match had labels such as `1e+06` that overlapped the axis title.

The fuzzer of the parser and the reports ran 77,946 inputs in 4 minutes with AddressSanitizer and UBSan, and found nothing.

## The report and `status` against the viewers' events

One run on real processes of one busy machine had 7 seeders of 12 Mbit/s, and three streams of 700 kbit/s with keyframe intervals of 0.4, 1 and 2.52 s. 111 `watch` viewers overfilled the pool. A fifth of them had 3% loss and 100 ms, and
one had a stalled player. Two Chromium pages and one of Firefox played too. One seeder was killed and restarted, another and a viewer were paused for 7 s, and three tokens were revoked.

| figure | viewers' events | report |
| --- | --- | --- |
| sessions, including 14 that never played | 114 | 114 |
| played segments | 9,595 | 9,595 |
| skipped time | 301,842 ms | 301,840 ms |

Each viewer's own played count was exact. Three surveys of `status` gave 91, 95 and 97 viewers, where the events show 92, 96 and 97, and no spare capacity. No stream's count was wrong by more than one viewer, which is 3% of one stream and 1.1% of the audience.
