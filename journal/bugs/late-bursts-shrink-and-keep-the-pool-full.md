# An overload outlasted its trigger, because viewers shrank their bursts

Found by an independent stress test, `overload_outlasts_its_trigger.py`: six seeders at 85% of one core, and busy loops beside them for 5 s. With 853588a2, 424 viewers skipped 363 segments
that began over 1 s after the end, the last with a deadline 14 s later. Earlier attempts are in [the return of shed viewers](shed-viewers-return-late.md).

## The feedback loops

I summed the seeders' counters for each half second, and sampled the viewers' burst limits. All figures of this section are from real processes.

1. **Small bursts.** Twelve seconds after the hog, the core was still full with the same audience and the same bytes, but 5,300 bursts a second instead of 3,800. The mean limit had fallen from 54 packets to 34,
   and 78% of the viewers expected under 11 Mbit/s of a loopback link. A seeder stamps a batch with one time, and on a shared core it may leave tens of milliseconds later. `PacingController` took that for the viewer's own queue.
   Once the seeder reported a backlog, delay samples were discarded, so the last delay counted again in every window. The lower rate held for 30 s, and the extra messages kept the seeders late.
   The simulator does not show this loop, which is why earlier work missed it.
2. **Empty answers.** Returning viewers were served after all others. Their jobs timed out, they polled, and each poll got a lone Status. Those were up to a quarter of all messages, and a third in simulation.
3. **A backlog for the newest only.** The strict priority left the whole backlog to the returning half, which then stayed at its deadlines.

## Fixes

| invariant | where |
| --- | --- |
| A burst of a CPU-limited sender that arrives unspread has not waited in the viewer's queue. A window without delay samples shows no delay. | `LinkModel::add_burst`, `PacingController::update_search` |
| Under a CPU backlog, no message leaves empty while its connection has a due job within its rate. | `SendScheduler::try_replace_status` |
| Viewers that return within the rate that the thread has carried are no new sessions. | `Server::record_thread_times` |

**Simulated** skips with a deadline over 5 s after 5 s at half of the CPU, seeds 1 to 4, with the mean of all skips in parentheses. The first pool has `send_us = 170`, like the script.

| change | 420 viewers, one core, 88% | 420 viewers, 0.15 shared cores, 88% | 860 viewers, own cores, 82% |
| --- | --- | --- | --- |
| none | 9, 9, 55, 8 (1,071) | 8, 11, 20, 10 (1,149) | 1, 0, 0, 2 (1,741) |
| bursts answer polls | 0, 1, 2, 0 (876) | 15, 5, 5, 5 (1,103) | 0, 0, 0, 0 (1,693) |
| returning viewers are not new | 65, 19, 48, 13 (773) | 97, 63, 102, 59 (930) | 0, 0, 10, 4 (1,210) |
| both | 2, 1, 2, 1 (664) | 1, 2, 8, 1 (785) | 0, 0, 0, 0 (1,193) |

The second change alone is worse than none. It helps only once polls no longer take the time that drains the backlog.

**Real processes**, late skips of single runs: 363 and 72 before; 10 and 5 with those two changes, after which the core stayed full for good; 0 with the first fix too, and the core was back at 85% after 5 s.
The two parts of that fix were not measured separately.

## What failed

- Ending the returning viewers' priority together with the readmission period made them new sessions again 10 s after the shedding, and cost 109 late skips. A session now keeps it.
- I expected that seeders wasted their time on segments that could not arrive. Expired jobs were few, and cost no message.

**Tests.** `CpuBacklogTest.DelayOfBurstsThatArriveAtOnceDoesNotLowerTheExpectedRate`, `PacingControllerTest.DelayOfOneWindowIsNoOverloadOfLaterWindowsWithoutDelaySamples`,
`ServerCpuTest.PollInABacklogIsAnsweredWithTheDueBurst`, and `CpuShortageTest`, which is no longer an expected failure.

## Still open

- **Lossy viewers of very slow seeders.** With eight simulated seeders of 0.03 cores at 83% and a restart 40 ms before a segment, the pool sends 8,000 bursts a second instead of 5,000 for the same bytes, and stays 0.9 s behind.
  Burst limits were not sampled there. The likely cause is that repairs pass the queue in bursts of their own, while they otherwise join a range. Filling such a burst needs a split job beside whole ones, which a Status cannot describe.
  Real seeders on one core drained the backlog of a 2 s stall in 7 s. `KnownIssueBusyPoolTest` (Restart) bounds it.
- **Pools without viewers.** 130 real seeders took 70% of two cores, and 127 accepted viewers about 27 s after a restart, which refetches each window. 200 seeders exceeded those cores without any fault, and the number that accepted viewers
  fell from 157 to 4. That was not traced.
