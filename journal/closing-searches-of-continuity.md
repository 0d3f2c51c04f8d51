# The closing searches for lost and repeated media

All figures of the searches are simulated. Each ran 1,000 seeds from 5300001 after the last fix. All 134 scenarios that failed have the same violation counts with commit 10a39a90, so no later fix caused one.
On 1,000 seeds of each from 5200001, the failures by promise were equal before and after the first half of those fixes.

| failure | `continuity` | `copies` | known issue |
| --- | --- | --- | --- |
| `recovery`, after both sites' publishers or seeders were killed | 31 | 69 | Intact media is omitted as a possible repeat |
| Later media under lower numbers | 2 | 12 | A split can publish later media under lower numbers. Seed 5300089 has no split, but a pause and a copy that is 14.7 s late. |
| Repeated media, which the checker proves ambiguous | 8 | 0 | A very late copy is published again |
| A false bound or sum, which the checker proves ambiguous | 5 | 0 | The same |
| A wrong skipped sum | 0 | 2 | Skipped durations can be wrong after a break |
| A report that is late, or that no event of its own gives | 2 | 6 | Skips can be reported late |
| A gap from 0 where nothing is missing | 1 | 2 | None. The bounds are true. |
| Bounds that are too wide | 1 | 0 | None. The bounds are true. |
| `live_edge` | 2 | 1 | A new feed can play late after a restart of all servers. Seed 5300296 restarts only the publishers, on a loop, and is not traced. |

No scenario had a repeat, a loss without a `gap` or a false bound on an input that was not ambiguous. The failures were classified by their messages and faults.
Of the earlier seeds, ten were read event by event. Each late report there follows a split or a restart of all servers, on a loop or a still picture. None has a small fix: the viewer reports in the order of numbers, and knows a gap's length only from the next commit.

`stream_fault_load.py` had no violation on real processes, in its benign profile with the seeds 5201 and 5301, and in its hostile profile with 5202 and 5302.
