# Viewers behind a shared queue never recovered

**Found** by [test day](../where-the-time-goes.md#the-second-table): 27 machines had a round trip of 0.94 s between their kernels, dropped nothing, and received 119 MB/s to play 40. Their processes were on time.

## Reproduction

`SharedQueueTest` passes all datagrams of 12 viewers through one queue without a limit. A message costs as much as 20 media packets, which is about the ratio of those machines. The queue has twice the capacity that the viewers need,
and 0.6 times for 4 s. No viewer played again, **also with the [message budget](../message-budget.md)**. With 1.3 times the capacity, the joins alone caused the same collapse.

For real processes, run `lab` in a network namespace, with 8 seeders and 20 viewers on the brief's links, and shape the viewers' ephemeral ports:

```sh
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate 450mbit burst 200k cburst 200k overhead 24000 quantum 60000
tc qdisc add dev lo parent 1:1 pfifo limit 1000000
for key in sport dport; do
  tc filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match ip $key 0x8000 0x8000 flowid 1:1
done
```

After 15 s, lower the class's rate for a while.

## Cause

A viewer that played nothing cost more than one that played. At a round trip of seconds, each one sent about 28 requests and 4 Hellos a second and got 45 Statuses, against 17 messages in steady play. Those were polls of
senders that seemed silent, their answers, announcements, and the replacement of senders. None of them passes the budget. It also still fetched segments that could not arrive. Rate control did not react, because nothing was lost and
the requests had the delay too, which is its sign of a longer route.

## Fix

`QueueBackoff` silences the whole viewer until the round trip is short again. [overload.md](../../docs/overload.md#a-queue-that-viewers-share) has the rules.

Real processes on one machine, 50 s. Each pair ran at the same time, in separate namespaces, except the first.

| shortage | seed | skipped before | skipped after | last skip after, s |
| --- | --- | --- | --- | --- |
| 110 Mbit/s from 15 to 19 s | 1 | 771 of 964, until the end; 770 with only the budget | 232 | 30 |
| The same | 2 | 769 of 973, until the end | 257 | 34 |
| The same | 5 | not run | 260 of 943 | 32 |
| 190 Mbit/s from 15 s on | 4 | 750 of 962 | 510 | |
| None | 3 | not run | 0 of 962 | |

Simulated, all viewers play again in each of four seeds, after 202 to 211 skips. The measured traces skip 559 of 31,376 before and after (first windows, seed 8811). Five steps of the round trip from 100 ms to between 0.5 and 1.6 s give the same
skips and messages with and without the backoff.

The following rows are simulated, with one or two seeds, and each is against the state before it.

| change | gain |
| --- | --- |
| A backoff at a round trip that leaves no repair round, after a skip | The collapse ends: 1,112 skips of 1,397 became 492. |
| It begins at a second rise of 300 ms instead | In a lasting shortage, the first queue peaks at 3.7 to 4.9 s instead of 7.6. |
| Polls of the senders measure the queue, instead of Hellos, and the viewer resumes at the live edge | Connections survive, so a return no longer costs three times the steady load. In a lasting shortage, about a quarter of the segments play instead of 7%. |

| what failed | result |
| --- | --- |
| The criterion of the first row | A route that rose to 1.3 s at a delay of 3 s caused backoffs: 120 skips of 593 instead of 3. It is deleted. |
| Treating the queue as a CPU backlog of the senders, which lengthens all timeouts | 246 skips to 195 with the first criterion, but 217 to 215 with the second. It would also act on route changes, so it is omitted. |
| The message savings for 8 s after a backoff | 553 skips of 966 became 565. |
| A random threshold for each viewer, so that only some back off | 578 and 613 skips became 604 and 661. The queue grows faster than the first viewers' relief arrives. |

## What stands in the way

**The signal is delayed by the queue that it measures.** When the viewers see 1 to 1.5 s, the queue already holds 2 to 6 s, so all of them back off. In a lasting shortage of about a tenth, 12 to 21% of the segments play in simulation, and
about a third on real processes. The backoff therefore ends a collapse, but does not let an overloaded machine pass test day. Whether the machines' queue delays both directions was not measured.

## An upload at home caused backoffs

A tester found this regression. One TCP upload into a home uplink's queue of 0.7 to 1.5 s cost 7 to 14 segments, where the earlier code played all. That queue also grows gradually and delays the requests, but no backoff drains it.
A first backoff now also needs a skipped segment, or a viewer that has played nothing. Telling the directions apart was the alternative, but the estimate of the requests' delay lags a growing queue, and test day's queue may have one direction too.
The cost is a later backoff; the figures above predate this rule. A viewer that skips for another reason during an upload still backs off. **Test:** `SharedQueueTest.QueueOfAHomeUploadCostsNoSegment`.
