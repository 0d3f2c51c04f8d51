# An empty message budget made a viewer skip on a clean link

**Found** by a tester on real processes, as a regression of the [message budget](../message-budget.md).

**Symptom.** With segments of 500 ms, a live delay of 1.5 s and a clean link of 300 ms, a viewer played for 15 s and then skipped 43% of the segments for good.

**Cause.** The bucket's rate comes from a model, which was below the requests that such a viewer needs without any copy. An empty bucket stopped all jobs. With loss, it also removed the copies of the last rounds.
The property test had checked only the number of messages on such links, and not the skips.

**Fix.** An error of the model must not withhold a job. An empty bucket stops jobs only while `is_overload_suspected`: the senders have a backlog, or the round trip is 300 ms above the route's, which ends by itself
on a longer route. Otherwise, up to a round trip of 1 s, a request in its last two rounds keeps the copies for a risk of 1e-4. If a segment is shorter than the round trip, the third last round keeps those for 5e-3.

Simulated: 48 combinations of segments of 250 to 1,000 ms, delays of 1 to 4 s, round trips of 150 to 900 ms and a loss of 0, 1 or 10%, with three viewers for 70 s. Skips exclude `not_started`, and are of about 18,450 segments.

| version | skips, seed 1 | skips, fresh seed 77 |
| --- | --- | --- |
| No budget (853588a2) | 756 | 743 |
| The budget | 1,731 | 1,697 |
| No stop of jobs | 380 | |
| Also the copies of the last two rounds | 141 | |
| The final version | | 133 |

With seed 77, one combination skips more than without a budget: 3 against 2 of 777. 122 of the 133 skips are at 600 ms, 1% loss, segments of 1 s and a delay of 2 s, where 853588a2 skips 127.
The rule for short segments changed 56 skips of 7,556 to 0, on six seeds with segments of 250 ms, a delay of 1.5 s, 300 ms and 10% loss.

| what failed | result |
| --- | --- |
| No stop of jobs at all | Two of the three `SharedQueueTest` cases fail, because the stop helps to drain that queue. |
| A stop at every round trip above 1 s | Not built. The old stop skipped 189 of 400 segments on a clean link of 1.1 s. |
| Only the last repair keeps its copies | 288 skips with seed 1, because lost ranges also cause them. |
| Every request keeps the copies for a risk of 1e-4 | No fewer skips, and 27 requests a second instead of 16 at 900 ms, 10% loss and the default delay. |
| The copies of the last rounds above 1 s too | Up to six times the reference's requests in the property test. |

**Cost.** The bound of twice the requests no longer holds on a lossy link with two rounds. At 600 ms and 10% loss, with segments of 500 ms and a delay of 2 s, a viewer sends 49 requests a second instead of 15, and 117 without a budget.
The property test passes on its 12 seeds, but other seeds can draw such a link. Above 1 s the budget can still cost skips: 203 of 400 against 163, at 1.1 s and 2% loss, with segments of 500 ms and a delay of 3 s.

**Tests.** `MessageBoundTest.EmptyBudgetWithholdsNoJob`, `EmptyBudgetKeepsTheCopiesOfFinalRounds`, and the expected failure `KnownIssueFinalRoundsExceedTheBoundOfRequests`.

## The savings cost segments on the worst link

After that fix, `low_delay_worst_link` failed in the test suite by one skip. It was no chance: on 14 fresh seeds, the budget skipped 20 of 60,499 segments, and the code before it 0 of 60,500 (simulated).
A viewer now saves no messages up to a round trip of 350 ms unless it suspects an overload, and skips 0 of 60,510. That link then sends 7 times the messages of the reference again, so its test of the bound became an expected failure.

Such a viewer's bucket is usually empty. By reading, it then creates no job for up to 0.8 s when its senders first report a backlog. I did not measure that.
