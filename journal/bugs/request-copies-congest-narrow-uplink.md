# Copies of requests congested a narrow uplink

**Found by** an independent test of links: `request_copies_congest_narrow_uplink.py`. With 256 kbit/s up, queues of 1 s, 290 ms and
9% loss in runs of four, eight viewers skipped 237 of 285 segments without any fault.

**Cause.** [A fix for runs of losses](recovery-with-few-rounds.md) sent up to twelve copies of a request in the last three
rounds, whatever the uplink's rate. Their queue lengthens the round trip, which leaves fewer rounds, so all later requests get the most copies.

**Fix.** Once a request has queued for over 30 ms, the earlier rule applies: at most six copies, and runs count only in the last
round. While a sender's last request queued for over 100 ms, the limit is two. A range still gets two more.

Simulated skips of eight viewers in 20 runs of 40 s, with loss in runs of four, on seeds that were not used to choose the limits:

| link and live delay | before | earlier rule alone | now |
| --- | --- | --- | --- |
| 256 kbit/s up, 9% loss, 4 s | 1,203 | 49 | 9 |
| 512 kbit/s up, 9% loss, 4 s | 75 | 0 | 2 |
| 512 kbit/s up, 4% loss, 2 s | 1,110 | 37 | 36 |
| 6 Mbit/s down, 10% loss, failing seeders, 3 s | 85 | 298 | 85 |
| 120 ms of jitter, 8% loss, failing seeders, 3 s | 47 | 54 | 61 |

The script skipped nothing in two runs, nor in one with `--short-delay`.

**What failed.**
- The earlier rule alone: the script skipped 11 of 303.
- Limits by the present delay alone: 91 to 285 skips in the first row's scenario.
- The earlier rule alone, or a threshold of 15 ms, failed `SlowNodeTest.StalledPublisherDetectsTheEndOfALongCongestion`. That test
  depends on its seed: before this change, its scenario had skips after 162 s with six of eight seeds.

**Cost.** The last row: heavy jitter passes for a queue. So does any other delay of the requests to one sender.

**Open.** At 256 kbit/s, four of the 20 runs still skip one to six segments. They were not traced.

A review of the code also found that the limits outlast their cause: the longest delay lasts as long as its sender, and a longer route
of the uplink alone counts as a queue for minutes. An attempt ignored a delay that all requests of 10 s had, and let the longest expire after
one to two minutes. In 50 simulations of 200 s at 256 kbit/s, the skips rose from 46 to 82, or to 59 and 70 with one part each. Two viewers
then kept skipping for 50 s, so it was taken out again (`LossRunTest.KnownIssueLongerRouteOfTheUplinkLimitsRequestCopies`).

**Tests.** `NarrowLinkTest.RequestCopiesDoNotCongestASlowUplinkWithALongQueue` (46 skips before) and
`LossRunTest.QueueOfTheUplinkLimitsRequestCopies`; open: `NarrowLinkTest.KnownIssue*`.
