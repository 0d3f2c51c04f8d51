# `recovery` fails with short delays, narrow links and slow seeders

**Found by** the scenario search, and by running pinned tests on other seeds. It is reduced, and still open. All figures are simulated.

| cause in the traces | fix |
| --- | --- |
| One run of losses took all copies of a request, and a narrow link stayed idle. | Copies allow for runs in the last three rounds, up to twelve. |
| A last round asked for nine copies of 13 packets, which displaced other repairs. | Copies that are far apart count as independent. |
| The pacing rate kept the maximum of noisy windows: 7.2 Mbit/s on a link of 5.9. Its loss passed for other flows. | Near the limit, two windows must show a rate. |
| The first window after oversized bursts counted as an overload (`queue_depths`). | It is discarded. |
| Behind a short queue, a measured link of 8.5 Mbit/s was paced at 5.5. | Three quarters of it are presumed to pass, not half. |
| When a seeder's capacity fell, its pending jobs' timeouts grew, up to 1.9 s. | A job keeps the packet interval of its request. |

The comparison precedes a last change, which exempts a window that spans an outage.

| case, seeds from 501 | runs | failing runs | violations | skips |
| --- | --- | --- | --- | --- |
| `LiveDelayOfTwoSeconds` | 12 | 12 to 12 | 243 to 209 | 992 to 782 |
| `LiveDelayOfThreeSeconds` | 12 | 12 to 5 | 65 to 7 | 165 to 31 |
| `NarrowLink` | 12 | 12 to 8 | 99 to 40 | 250 to 139 |
| `FallOfMostSeedersUplinks` | 12 | 12 to 12 | 100 to 62 | 194 to 137 |
| `SmallCaps` | 12 | 10 to 11 | 118 to 129 | 125 to 113 |
| `BacklogDoesNotOverflowANarrowLink` | 30 | 1 to 0 | 3 to 0 | 8 to 6 |
| `LargeSegmentsSurviveFailuresOfAQuarterOfThePool` | 30 | 1 to 3 | 2 to 16 | 11 to 33 |
| `PacedLinkTest` at 2 s | 30 | 3 to 2 | 3 to 2 | 8 to 6 |
| `queue_depths`, 25 s at scale 0.3 | 12 | 4 to 0 | none | 4 to 0 |

**Cost.** A viewer with long loss runs and few rounds or a narrow link sends up to four times as many requests,
[unless its uplink is narrow](request-copies-congest-narrow-uplink.md).

**What remains.**
- Small caps: eight senders deliver about 6 Mbit/s, and several large segments in succession need as much.
- `PacedLinkTest` at 2 s: senders die with one or two rounds left. That failure permits the skip, but it falls within 10 s of the previous one.
- Senders too small to measure a link can still raise the pacing rate above it.
- 500 kbit/s at 2 s: the segment's only part exists after 1 s. With 10% loss it takes about 0.77 s of the 0.85 s that remain, so the
  losses of its last round trip, about 23 packets, cannot be repaired. Parts would have to be cut by time.

**What failed.**
- Lowering the rate and its floor on lasting loss: 174 skips for 248 in `NarrowLink`, but 50 of 90 runs of the 3 s `PacedLinkTest` failed, for 3.
- Two windows also far from the limit: fewer skips with small senders, but slower starts. Only for trains or shallow queues: `queue_depths`
  skipped one segment, which was not traced.
- Counting a lost Status as a lost tail: 324 violations for 334 on 300 narrow links, and two other tests failed.
- Earlier commit requests: 3 of 40 runs with small seeders failed, for 1.
- A tenfold risk in the last round left two copies, of which one went to a dead sender.
- Moving jobs out of a long queue sooner, in three forms: no clear gain.

**Tests.** `LossRunTest`, `PacingRestartTest`, `JobTimeoutTest`; open: `KnownIssueRecoveryTest`, `KnownIssueSeedTest`.
