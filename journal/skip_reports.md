# Reporting skips in time

## Problem

Two runs broke `deadline`. `load` counted 1 to 29 violations when the seeders' CPU was saturated, and on 1,000 machines
with an overloaded publisher, 3 reports came 1.1 to 1.8 s after their deadline.

## Reproduction

| method | before | after |
| --- | --- | --- |
| Real processes: 600 `load` viewers, six seeders on one core that are each stopped for 90% of 3 s | 41, 200 and 50 violations | 0, 0 and 0 |
| The same seeders beside 12 or 40 busy loops, never stopped | 0 | not run |
| Simulated: 2,000 random schedules that repeatedly pause, cut off or slow most seeders, the publisher or the viewers | 1,623 violations in 158 schedules | 0 |

The last row is by the checker of that time, and its skips rose from 214,116 to 214,599 of 854,580. The records of the
1,000 machines are gone, so which cause applied there is unknown. A publisher that is reachable for 0.2 s of every 4.7 s
gave 20 late reports in two of four seeds, and is now a test.

`load` also had false positives: it took the latest play for the deadline, which was up to 203 ms early. Against the
signed ingest times, 181 of one run's 207 violations were real.

## Causes

| cause | change |
| --- | --- |
| Only the segment after the newest signed one could be reported, and only if most senders announced it. Saturated seeders announce several, and then fall silent. | Every announced segment is reported, on one sender's word. |
| An announcement was dated by its arrival, which is seconds late if the sender lags. Dating it by prediction instead would discard the first segment after each stall of the encoder. | A Status states its edge's ingest time. |
| A gap was dated backward from the next signed segment, which is too late across a stall. An epoch without a clock reading was never due. | A segment without a signed time is reported 700 ms after the earliest deadline that it can have, or after the viewer learned of it. |
| A removed sender's last Statuses, and a Welcome from before a pause, were discarded. Without the former, 17 of the 2,000 schedules still failed. | Both count as evidence. |
| Segments of an epoch that the viewer had left were never reported. | They are, up to 128 for each change of epoch. In a split network, `load` then reported about twice as many skips, for media that it had played under other numbers. |
| A last commit that arrived after its deadline did not finish the viewer. | It does. |

The clock estimate was not a cause. A delayed exchange makes it err early, never late.

## Wrong guesses

- An honest seeder holds at most five segments beyond its newest commit, so five would bound a liar's effect. A publisher
  without a quorum discards any number of segments and then publishes one: with that limit, 6 of 400 schedules failed.
- An edge belongs to the sender's newest epoch. A seeder may know an epoch of which it holds nothing, so the Status
  names the edge's epoch.
- The mean duration is good enough to date the segments before an edge. After one long segment it made a report 45 ms
  late, so bounds use half of the mean.

## False edges

At first any seeder's word counted. One that announced an edge 100 segments ahead of a paused publisher made viewers
report segments that they later played. A false edge between two epochs caused up to 128 reports, and marked the true
segments of that gap as reported. `EdgeFilter` now judges each edge.

Simulated with 40 seeders, one of them lying, 80 viewers, and a publisher paused for 6 s. An honest pool skips 80 of 2,216.

| rule | `deadline` violations | skips | honest seeders |
| --- | --- | --- | --- |
| Any seeder's word counts. | 294 | 80 | In time. |
| A contradicted edge counts up to two segments beyond other evidence. | 0 | 80 | All three `DelayedRecordTest` cases fail. |
| It also counts if the publisher can have reached it by now (chosen). | 0 | 80 | They pass, and 900 random schedules of pauses, partitions and publisher crashes have no violation, as before. |

The second rule was a wrong guess: after an outage, one honest seeder can be far ahead of all others that the viewer hears.

### What a liar still gained

A plausible lie looked like that honest seeder. The viewer reported such a segment and then did not play it: 122 and 206
skips, for 80, when the liar's edge was 1 and 5 segments ahead in the run above. A viewer that had heard no other seeder for
3 s accepted any edge, and made up to 128 reports of segments that it later played.

## Signed edges

The publisher now signs an ingest record for each segment, in spare bytes of its manifests, and `EdgeFilter` is gone.
Fetching the manifest as proof was rejected without a trial: a viewer that is cut off right after an announcement could
not report the segment, and the checker's rule for learning of a segment would have had to be weakened.

Simulated with seeds 1 to 12: 100 viewers of 860 kbit/s at 10% loss and 91% utilization, whose pool restarts.

| record in a Status | overhead without the fault | with it | skips after the restart |
| --- | --- | --- | --- |
| none | 24.3% | 37.5% | 813 |
| in every one, until a request confirms it | 26.0% | 43.7% | 1,670 |
| once a second, and the others omit the edge (chosen) | 24.6% | 38.4% | 928 |

The second row was a wrong guess: a confirmation takes over half a second on such links, and a backlog multiplies the
Statuses. The record was shortened by about 15 bytes after these runs.

The search then found one `deadline` violation (seed 900060): the Status with the record was overtaken by one that omitted
the edge, and was discarded as old, just before a partition. An overtaken Status now yields its edge too.

## Reasons after a pause

A viewer that resumed gave the reason for the state in which it had left each download. Simulated, with 20 viewers paused
for 2.5 s, 21 of 57 skips were `incomplete`, and after 6 s, 45 of 143 were `incomplete` and 20 `unpublished`. Those point
the operator to the seeders and the publisher. Playout runs at least every 300 ms, so an interval of over 500 ms shows a
pause, and for one live delay after it both reasons become `late`.

## `live_edge` in a starved viewer

Thirty `watch` processes were each stopped for 10 to 350 ms, about four times a second. A stop during decryption made
the play late, so `watch` now checks the deadline again before it hands the segment over, and logs the time of that.

| late plays | first run | second run |
| --- | --- | --- |
| before | 2 of 1,593, by up to 126 ms | 3 of 1,981, by up to 131 ms |
| after | 0 of 1,957 | 0 of 1,945 |

A process can still be stopped between that check and the end of its write. Beside four busy loops, with no stops, none
of 1,894 plays was late even before the change.
