# A WebSocket viewer never started on short or small segments

A tester found that `watch --websocket-urls` played nothing on a loss-free link of 50 Mbit/s: with 250 ms segments and the automatic delay at 300 ms, or with a stream
of 600 kbit/s or less from 200 ms. A viewer that awaited a default stream at 300 ms skipped its first segment. 0.4.0 has both.

**Cause.** A new viewer began a segment only with seven round trips to spare, or with over 300 ms of its ingest left. One that requests nothing learns of a segment from its first
part, which for such streams is also about the last. So no segment ever qualified, and nothing ended the wait.

**Fix.** The reserve of seven round trips applies only while waiting can gain something.

1. A viewer that has requested nothing for a whole segment duration has seen every phase of the stream. It then takes the newest segment with a reserve of one round trip.
2. The first segment of an awaited stream has that reserve at once, because it would count as a skip.
3. A viewer does not wait for an awaited stream's first commit if that wait would use up the reserve. It fetches the segment during its ingest.

**Options.** These ran on the model of TCP, with 200 random cases of four viewers for 20 s: 100 kbit/s to 4 Mbit/s, segments of 0.1 to 2 s, 30 to 450 ms, up to 10% loss, and links from
0.75 times the stream's rate.

| option | viewers that never start, of 800 | cases with an unchanged result | remark |
| --- | --- | --- | --- |
| Before | 138 | | |
| The newest segment is a probe if its first part comes too late | 58 | 124 | Each probe takes a slow link from the previous segment. |
| It has a reserve of one round trip in that case | 43 | 144 | The predicate also holds where a standing request would have started the viewer sooner. |
| That, and after 3 s for any stream | 44 | 142 | |
| Rule 1 | 40 | 161 | |
| Rules 1 and 2 | 37 | 144 | The viewers that remain have links slower than their streams. |

Without rule 3, the first segment was a backlog that filled a slow link's queue. In the first minute of an awaited 4 Mbit/s stream at 250 and 300 ms, links of 2 Mbit/s played 122 segments instead of 180.
With it they play 143, and links of 3 Mbit/s play 463 instead of 340. The loss at 2 Mbit/s is this fix's cost. Some links slower than a stream of short segments also start later or play less, where others start for the first time.

On 150 fresh cases with links of at least twice the stream's rate, up to 10 Mbit/s and 300 ms, 100 of 600 viewers never started before, and none does now. The 120 cases in which all had started
take 2.96 s to start instead of 3.06 s, and skip 658 segments instead of 674.

**Test.** `ReliableStartTest`. The tester's script passes on real processes. Its waiting page also started without the fix in one run here, so the page's part rests on the model.
