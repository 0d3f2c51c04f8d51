# The message budget

The product has [the third version](#the-third-version), with [a later fix](bugs/empty-budget-withholds-jobs.md) of what an empty bucket may withhold. The sections up to [the second version](#the-second-version) describe the first one. Commit 071b21ef has the second, which [was reverted](#why-it-was-reverted).

## Problem

A viewer's requests rose from 7 a second at a round trip of 100 ms to 112 at 900 ms, and the seeders' messages from 13 to 36. An overload lengthens the round trip, so it fed itself. The aim was at most
twice the messages of a 100 ms link, in each direction, without more skips.

With at most three rounds left, each range shrank to 160 ms and got up to five copies, each burst's losses became a batch with up to twelve messages, and each commit was requested before it could have arrived. Those
rules were made for the rare late segment. A long round trip applied them to every segment.

## The limit

A segment needs one request for each of four senders, and one for each round of repairs. A request that has no later round needs five or six copies at 10% loss, and one with a single later round needs two or three. At 900 ms
and 10% loss, that is about 8 for ranges and 7 for repairs, against 6.2 to 11 at 100 ms. **Twice the reference is therefore at the limit of what keeps the skips as they are**, and below it where a segment has two rounds.

## Design

`MessageBudget` is a token bucket. `compute_message_limit` sets its rate from a model of the same viewer at 100 ms. The level sets a price: a further copy is sent only if it lowers the risk of a skip by more than an
acceptable risk, which rises from 1e-14 to 1 as the bucket empties. An empty bucket stops new jobs. `needs_fewer_messages` turns on the savings that cost no round. With a full bucket and a short round trip, nothing changes.

## Results

Simulated, seed 91, 20 viewers for 150 s, 4 Mbit/s, before and after. Skips exclude `not_started`, which did not change, and are of about 2,950 segments, or 11,800 short ones.

| link | requests a second at 100 ms | round trip, ms | requests a second | seeders' messages a second, and at 100 ms | skips | overhead |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 10% loss | 6.4 | 500 | 16.9, 11.3 | 20.7, 17.3; 11.6 | 0, 0 | 12%, 12% |
| 0 to 10% loss | 6.4 | 900 | 108.0, 11.7 | 33.9, 18.6; 11.6 | 1, 1 | 14%, 17% |
| The same with seeder kills | | 900 | 101.8, 13.7 | 34.5, 20.9 | 1, 2 | 15%, 19% |
| No loss | 2.9 | 900 | 23.1, 4.6 | 26.1, 15.2; 9.4 | 0, 0 | 7%, 6% |
| 10% loss | 8.1 | 900 | 134.8, 14.0 | 44.5, 21.4; 13.2 | 1, **5** | 26%, 33% |
| 10% loss, 14 Mbit/s | | 900 | 146.4, 14.1 | 48.6, 23.1 | 3, **23** | 27%, 39% |
| 10% loss, a delay of 2 s | 16.4 | 300 | 114.6, 31.1 | 45.7, 27.6; 15.0 | 0, 0 | 29%, 32% |
| 8% loss in runs of four, a delay of 2 s | 15.3 (seed 1) | 300 | 257.7, **110.0** | 32.9, 29.0 | 0, 1 | 25%, 27% |
| Segments of 250 ms, 2 Mbit/s | 6.5 | 900 | 142.5, 10.5 | 48.3, 12.5; 14.6 | 0, **3** | 20%, 20% |

Real processes on one core of a busy machine: 600 viewers and 6 seeders are stopped for half of the time from 18 to 26 s. The runs alternated. The later executable also had that day's changes to failovers.

| | seeds | skips of 19,700 | datagrams in 16 s, thousands | peak a second, thousands | last skip, s |
| --- | --- | --- | --- | --- | --- |
| before | 41-43 | 9,353, 6,292, 6,241 | 460, 480, 489 | 42, 49, 47 | 39, 36, 36 |
| after | 41-43 | 4,159, 3,345, 721 | 294, 291, 290 | 28, 29, 30 | 31, 31, 28 |

The measured traces (seed 7711) skip 344 of 16,576 before and after. 24 scenarios of changing links skip none of 91,800, before and after. These runs had a factor of three for faults, which is now six, and preceded the later start of the savings in a CPU backlog.

## Each change by itself

Simulated, with 12 to 30 viewers. Unless stated, the link has 900 ms and 10% loss. The rows were measured during the work, each against the state before it.

| change | gain |
| --- | --- |
| The price, ranges of a whole cycle, and one batch for each round, together | 129 requests a second became 16.5, with 25 skips in 760 after the start. |
| Commits are requested only in the last round | 4.4 messages a second became 0.0, and 6.8 became 0.0 at 300 ms with a delay of 2 s. |
| The last round for a commit is never missed | 13 to 18 `unpublished` skips in 2,901 became 0, on a clean link with 600 ms and a delay of 2 s. |
| A job waits for the answer to a later request that repeated it, if that costs no round | Overhead 37.3% to 34.4%, and 158 skips in 8,899 to 138. |
| An unanswered request with few copies does not make its sender suspected | 172 skips to 138. |
| A batch's margin includes the link's time for two bursts | 331 skips in 2,366 to 121, at 14 Mbit/s. |
| A batch does not wait if no pending job could add to it | 121 to 97. |
| A lost range is priced as 1.5 rounds worse than a lost repair | 98 to 31. |
| Two senders for a first repair in the last round but one | 31 to 16, and half the last rounds. |
| A last round gets one more message | `low_delay_worst_link` skipped 1 of 54,700 before, which failed its test. Too few skips remain to measure the gain. |
| Interleaving: a whole segment in half parts, one request for each sender | With seeder kills, 2 skips in 2,950 to 0 at 300 ms and 2 s, and 7 to 3 at 900 ms. It costs 4.5 bursts a second. |

## What failed

| attempt or guess | result |
| --- | --- |
| The stop of new jobs as the main limit | It caused a collapse: 47 skips in 470 on a clean link, against 0 without it. The last 30% of the bucket now buy no copies, so the stop is rare. |
| Savings only while the bucket is low | Not built, because a viewer would spend its whole budget on short ranges. The round trip turns them on too. |
| The same rate at short round trips | Four fault tests skipped more. A fault multiplies the messages of a 100 ms link too, so the rate is six times higher while the round trip adds no copies. With three times, a split and a pause of publication still spent a fifth of it. |
| The savings from the start of a CPU backlog of the senders | A restart of a pool cost 1 or 2 segments on some seeds, where it had cost none. The savings now begin there at half of the budget. |
| Ranges of 2 or 4 s, to leave messages for copies | No fewer skips at 14 Mbit/s, and 18 instead of 12 with seeder kills. |
| A rate of twice the lowest reference, 11.6 instead of 15.7 | 7 skips in 2,937 after the start instead of 1, and 4 in 2,950 instead of 0 with a delay of 2 s. |
| The guess that missing copies caused the skips | With twice the budget, 90 of 138 remained. They were on narrow links, where the batches waited too long. |
| Requests a round early, so that a Status acknowledges them and their copies cost nothing | Not built. The viewer predicts one segment, so at 900 ms a range can be at most 0.1 to 0.85 s early, and no acknowledgment returns in time. |
| The bound under runs of loss | 25 skips in 2,950 instead of 0, with 300 ms and a delay of 2 s. A run is counted in packets, so n requests are all lost with 0.08 × 0.75^(n-1). Such links get four times the rate: 110 requests a second instead of 261. |

## What stands in the way

- **The reference is no single number.** At 100 ms and 10% loss, a viewer sends 6.3 requests a second on a link of 50 Mbit/s and 11 on one of 100, where it repairs at once to keep a reserve for outages. The model follows their mean.
- **Two rounds on a narrow link.** At 900 ms, 10% loss and 14 Mbit/s, the end of a segment has two rounds, and the budget does not pay for both. More skips remain there, and with seeder kills at 900 ms.
- **Messages outside the budget:** probes, which rise to 3 a second while a viewer skips, and announcements, which reach 33 a second while it fetches nothing.
- **WebSocket** is within 1.12 times without loss. At 2% loss and 900 ms it sends 3.7 times and receives 4.4 times the messages. The scheduler's copies and cancellations are the likely cause; that was not traced.
- **One round.** Pending packets are then requested again, and late ones count as loss, which raises the model. A clean link with 1.3 s and a delay of 3 s had 3.3 times the requests.

In that commit, `message_bound_test.cpp` has the property test, and expected failures for the last two. No threshold of the repair policy was deleted: they still give the copies that a request wants, and the budget only lowers them.

## The second version

A trace of each repair before a skip, at 900 ms and 10% loss, showed why the first version skipped more. Ranges take about 10.5 of the 14 requests a second, and the bucket stays near its reserve. There the price rose tenfold with
every six messages, so a last round that followed a segment's ranges often got one or two messages. On a link of 14 Mbit/s, bursts also end 20 ms apart, and near the end of a round each of them caused its own repair request.

All figures are simulated, with one seed for each row, and with the changes for [pauses of the publication](publication-pauses.md) applied. The counts are small, so only the last row is clearly more than noise.

| change | skips on links of 12 to 100 Mbit/s | skips at 14 Mbit/s | segments |
| --- | --- | --- | --- |
| A batch that is too late for every sender no longer sends the batches of later segments early | 9 to 10 | 37 to 47 | 4,394 |
| A batch waits at least 60 ms, if that costs no round | 10 to 4 | 47 to 37 | 4,394 |
| A lost range is priced as 2 rounds worse than a lost repair, instead of 1.5 | 4 to 5 | 37 to 21 | 4,394 |
| The price changes by four powers of ten over most of the bucket instead of 14, and the reserve is 10% instead of 30% | not measured | 16 to 4 | 1,527 |

| what failed | result at 14 Mbit/s |
| --- | --- |
| A last round may spend the reserve, down to a risk of 1e-3 or 1e-4 | 55 and 155 skips instead of 37, of 4,394 |
| Three copies of the packets in the last round but one, in the same messages | 38 skips instead of 37, and 44% overhead instead of 37%. With 140 ms of the link for them instead of 80, 22 skips and 47%. |
| Still more copies for ranges | 33 and 66 skips instead of 21 |
| A bucket of 16 s | 6 skips instead of 4, of 1,527 |

The committed version on fresh seeds (9301 to 9303), with 20 viewers for 100 s at 900 ms and 10% loss, without the budget and with it. Skips exclude `not_started`, and are of 5,784 segments.

| link | requests a second at 100 ms (seed 91) | requests a second | skips | overhead |
| --- | --- | --- | --- | --- |
| 12 to 100 Mbit/s | 8.6 | 133, 13.9 | 4, **7** | 26%, 33% |
| 14 Mbit/s | 6.6 | 145, **14.0** | 8, **20** | 28%, 35% |

So it still skips more, and at 14 Mbit/s it sends 2.1 times the reference. The next saving must come from the ranges: four requests with 2.5 copies each. One request that carries the jobs of two segments would protect both, but the viewer predicts only one.

## Why it was reverted

The first version failed `OverstatedCapTest.SeedersFollowAFallOfTheirLinksRates`. In a trace of that failure, the viewer's bucket was full and it used none of the savings. After half of the seeders' uplinks had fallen to 2 Mbit/s, it took that
rate for its own link's, and gave up whole segments. That scenario has a violation on 1 of 16 seeds with the budget, and on 1 of 16 without it. The second version passes the test, but does not fix that cause.

These tests fail with the second version. None was traced, and the run omitted `media_test` and three other tests.

| test | failure |
| --- | --- |
| `PacedLinkTest.ShortQueueIsPacedAtALiveDelayOfThreeSeconds` | 1 skip of 323 after a seeder's failure, at 5.9 Mbit/s and 300 ms |
| `PacedLinkTest.PartsAreRequestedBeforeTheirAnnouncementAtALiveDelayOfTwoSeconds` | 2 skips of 333, at 6.3 Mbit/s and 250 ms |
| `SpareCpuTest.FaultCostsNoSkip/TwoRestarts` | 1 skip |
| `CongestedSeederTest.LostHeartbeatsDoNotLowerTheQuorum` | With seed 2, a segment is published with 3 holders instead of 4. The budget changes only viewers, so their timing probably exposes a bug of the servers. |

The first two links are below twice the stream's rate, so turning the savings off there may fix them; that was not run. The commit's own expected failure for a single round no longer fails.
The changing links, the measured traces, `low_delay_worst_link` and the real processes were run only with the first version.

## The third version

Each saving of the second version was switched off in turn. All figures are simulated, and skips exclude `not_started`.

| change | its own gain |
| --- | --- |
| **The rule "one batch for each round" is deleted.** Repairs wait as they do on any link. | At 900 ms, 10% loss and 14 Mbit/s: 9 skips of 2,317 became 5, and 4 of 1,070 became 1. Without a budget they were 4 and 2. Requests stay at 14 a second, because the price already limits them. |
| The round trip alone turns the savings on only if the link has twice the stream's rate. | At 6.3 Mbit/s, 250 ms and a delay of 2 s, with seeder kills: 7 skips of 1,081 became 0 of 1,082. Both `PacedLinkTest` cases pass. |
| **The next segment is requested without waiting for a packet of the present one**, if the round trip is over three quarters of a segment. See [the bug](bugs/round-trip-above-a-segment.md). | At 1.3 s without loss: 21 skips of 556 became 0. With 10% loss, no viewer had started, and now 7 of 483 segments are skipped. |
| A segment is interleaved only at a pacing rate of twice the stream's. | `low_delay_worst_link` had skipped 1 of 4,320. A new viewer had reserved 900 ms of its link for its first segment at the initial rate, and the repairs waited behind that. |
| A copy of a repair is not requested if its period on the link is after the deadline. | The same trace had such copies. Alone, this did not save that segment, and its gain was not measured. |
| The rate at short round trips is 12 times the reference instead of 6. | `SpareCpuTest/TwoRestarts` on seeds 1 to 6 skips 0, 0, 0, 1, 1, 0, exactly as without a budget. With 6 it skipped 1, 0, 0, 0, 1, 0. That is no gain in skips: the budget no longer acts in that fault, and the scenario is marginal either way. |

| what failed | result |
| --- | --- |
| Two senders, or one, for each interleaved segment, so that fewer requests need copies | 14 skips of 3,500 became 7 and 10 at 14 Mbit/s. With seeder kills, 4 became 10 and 47, with `recovery` violations. |
| Whole bursts instead of half parts when only one or two rounds are left | A fifth fewer bursts, but 21 skips of 718 instead of 12 at 1.1 s and 10% loss. |
| Fewer copies of a last round's packets, for a risk of 1e-5 for the batch instead of 5e-8 for each packet | Overhead 78% instead of 90% at 1.3 s and 10% loss, and bursts within twice the reference. But the worst link at a delay of 2 s skipped 7 segments in eight runs of 50 viewers for 100 s, instead of 0. Copies share their requests, so they are not independent. |
| The guess that the empty bucket caused the skips on a clean link of 1.3 s | Five times the rate removed most of them, but it only paid for the repairs of a late request. |

Without the budget and with the third version, with the first three changes; 24 viewers for 100 s, seed 4:

| link | requests a second | skips | segments |
| --- | --- | --- | --- |
| 900 ms, 2% loss | 86, 11.0 | 2, 3 | 2,317 |
| 900 ms, 10% loss | 133, 14.2 | 2, 3 | 2,317 |
| The same at 14 Mbit/s | 144, 14.2 | 4, 5 | 2,317 |
| 900 ms, 0 to 10% loss, seeder kills | 99, 13.8 | 2, 3 | 2,317 |
| 900 ms, 8% loss in runs of four | 352, 50 | 13, 10 | 2,317 |
| 900 ms, segments of 250 ms | 141, 10.9 | 0, 0 | 9,270 |
| 300 ms, 10% loss, a delay of 2 s | 114, 31 | 0, 0 | 2,332 |
| 450 ms, 10% loss, a delay of 2 s | 170, 32 | 0, 0 | 2,301 |

All but one of the skips in the first four rows are in a run's first 15 s.

**What stands in the way.** A link of 6.5 Mbit/s at 900 ms skips more: 39 of 1,068 against 34, and 109 of 1,351 against 57. It sends 57 requests a second instead of 100, against 29 at 100 ms. With five times the budget it still
skipped 96, so the cause is not only the limit. With a single round, the overhead is 50 to 90%, because every pending packet is requested again. Above 1 s, those copies
raise the bursts to about 2.1 times the reference.

With the final code, the worst link at a delay of 2 s skipped 1 segment in eight runs of 50 viewers for 100 s, and none without the budget on eight other seeds. Together with the
[backoff behind a shared queue](bugs/shared-queue-collapse.md), 30 scenarios of changing links from seed 9570001 skip none of 114,061 segments.
