# A seeder's CPU backlog passed for a slow home link

Found by `TwoStalls` of `BusyPoolTest`, which broke `recovery` on 3 of 8 seeds. All figures are simulated.

**Cause.** A seeder stamps a batch of bursts with one time, and a slow one sends the last of them over 200 ms later, at the rate of its CPU. The viewer took that for a queue on its
home link, lowered its estimate from 34 to 0.1 Mbit/s, and then requested too little to measure again.

**Fix.** A sender that reports a CPU backlog gives no delay samples, and only its fast bursts measure the link.

| change | seeds that break `recovery` |
| --- | --- |
| none | 3 of 8, with 8 violations each |
| Such a sender's busy periods are ignored | 1 of 8 |
| and its delays and burst rates | 1 of 16, with 2 violations. A viewer that returned during a backlog then never measured its link, and skipped. |
| Only its slow bursts are ignored, and jobs keep their position as below | 1 of 8, with 2 violations |

**Jobs that lost their position.** Other traces showed acknowledged jobs that were canceled after 1.5 s in a queue, because the reported backlog had fallen, and then waited again
elsewhere. Their timeout now counts from the sender's latest message. A restart of seeders with 0.03 cores had 788 to 1,216 violations in four runs without that. With it, in several builds, 7 of 15 runs had under 200 and the others 855 to 1,484.
Never moving a job to a faster sender gave 12 to 1,746 in seven runs. That pool still either drains its backlog or does not. Single stalls did not change: 3 or 4 of 8 seeds lose one or two segments.

## The extra skip after a CPU shortage remains

`CpuShortageTest` still has one late skip on 2 of its 8 seeds. In the traces, a shed viewer returns while the pool drains, and its jobs wait over a second behind those of established sessions. That
priority protects the viewers that kept playing. One such viewer also took the wait for a second stall, and dropped a segment. Two changes each left 3 or 4 late skips on 16 seeds, and are not kept:
counting no late job at a backlogged sender as loss, and counting a silence as a stall only while a job or poll is outstanding.

The crowd on one core cost no early viewer a segment on seeds 1 to 4. It leaves about 850 viewers playing, its test's former limit, because admission is a share of the CPU and a viewer
costs [2 to 3% more](../packet-size.md#cost) than in 0.3.0.
