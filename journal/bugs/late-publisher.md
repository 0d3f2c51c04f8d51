# A publisher's late return cost segments that could have arrived

Found by the audit (`late_publisher_return`) and by the hostile search. After a partition of the only publisher, viewers skipped
segments that had up to 3 s left. All figures are simulated, unless stated.

**Cause.** During a stall, jobs waited for the interrupted segment until its deadline, and then for its successor, whose predicted
deadline followed the present. The pool's first 0.1 to 0.7 s after the return therefore went to a segment that could no longer
arrive, and the first useful one was requested a round trip later. Segments that were given up with over 2 s left were a consequence.

**Fix.** The viewer predicts the numbers and deadlines of the backlog. Its jobs wait for the first segment that could arrive
if the stall ended now, with one repair round on a lossy link.

Skips of 20 viewers in 150 fresh scenarios, with 0 to 10% loss, 20 to 300 ms, 10 to 70% utilization and a partition of 1 to 6 s:

| time from the return to the deadline | before | after |
| --- | --- | --- |
| under 0.5 s | 929 | 922 |
| 0.5 to 1 s | 790 | 656 |
| 1 to 1.5 s | 259 | 78 |
| 1.5 to 2 s | 66 | 12 |
| over 2 s | 82 | 9 |

The overhead fell from 20.7 to 18.8%. After an encoder outage of over 3 s, the first segment is requested at its announcement
instead of in advance.

**Not kept**, on 150 other scenarios with 1,512 skips:

| change | skips |
| --- | --- |
| Jobs move on with no repair round in reserve, or with two | 1,585 and 1,636 |
| They allow 1.4 times the transfer time | 1,666 |
| No larger reserve after an omitted segment, or no reserve at all | 1,502 and 1,504; both reserves protect full pools |

**The clock is not a bug.** A viewer cannot tell a symmetric link from one with all delay in its downlink. If it played half a
round trip later, it would violate `live_edge` on the second.

**What is impossible.** The checker exempted a segment with less than half a round trip and its transfer left, and the audit any with under
150 ms. Both now compute a bound from the link: one way, the uncertainty of the clock, and the transfer at the mean loss.
The checker also exempts a backlog that the viewer's link provably cannot carry. docs/reports.md has the rules, whose first version
[exempted too much](checker-exempts-possible-deliveries.md).

**Open.** At least 88 of the 150 scenarios still break `recovery` (95 before, with the former checker), nearly all with under 1.5 s left.
The bound assumes that the servers notice the return at once and that seeders send at their links' rates. The product needs about 100 ms
to publish, and a viewer takes only its share of a pool whose other viewers it cannot see. These skips are not proved impossible, so they stay violations.

## A last round with too few copies

`returning_publisher_breaks_recovery` skipped 8 and 10 segments where an earlier build had skipped 3, which suggested a regression of the changes for pauses. There is none: in the script's scenario,
with 0.8 s left, 0.4.0 and the later build skip 10 and 11 of 64 in simulation.

**Cause.** Each traced viewer lacked one or two packets. A sender had been suspected at the return, so its 100 packets joined the last round's batch, whose size then allowed two copies. Two copies
marked a packet as hedged, and the final request omits those. By then most of the 100 had arrived after all, and the few others could have had nine copies.

**Fix.** A batch that is too large for its copies is not hedged, if the link and the pool have capacity to spare.

| skips of 64, at 10% loss and 300 ms | 0.7 s left | 0.75 s | 0.8 s | 0.9 s |
| --- | --- | --- | --- | --- |
| Before | 39 | 14 | 11 | 11 |
| Wrong guess: a sender that is two commits behind does not count as lagging at once | 39 | 14 | 11 | 11 |
| The final request repeats every pending packet; not kept, because it doubles the copies of each last round | 37 | 8 | 0 | 0 |
| It repeats only a batch that lacked copies (kept) | 36 | 7 | 0 | 0 |

On real processes the script skips 1, 2 and 3 segments, all with under 770 ms left, against 8 in one run before. It therefore still fails.

**What stands in the way.** Of the time that is left, 150 ms are the way to the viewer, up to 150 ms the uncertainty of its clock, and 335 ms a repair. With under about 750 ms, the first transmission
has not ended at the last moment for a request. Then only blind copies help. All 420 packets arrive with a probability of 96% if each is sent four times, which is 17 Mbit within 300 to 450 ms: 38 to 57 Mbit/s
for every such viewer at once, from a pool that is sized for 5. Parity packets would need about a fifth more than the segment, but the wire format has none.

**Tests.** `LatePublisherTest`, `RecoveryCheckTest`, and the expected failure `PublisherReturnsUnderASecondBeforeADeadline`.
