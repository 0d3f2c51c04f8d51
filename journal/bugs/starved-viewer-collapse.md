# Viewers without CPU time fetched what they could not play

Found by the run in [where-the-time-goes.md](../where-the-time-goes.md): saturated machines could have served half of their viewers and served 5%, and a takeover's pause became an overload of over 20 s.

**Reproduction.** `bench/measure_starved_viewers.py --software-network` charges one core 2.8 ms for each MB and 70 µs for each datagram, ahead of all processes. With 200 viewers, 97% of the segments were skipped and 148 viewers
never started. With 150, a shortage of 10 s left a collapse that never ended. A cgroup quota on the viewers alone shows the same waste.

## Cause

Traces of each scheduler pass showed three things.

1. **A pass requests about one range, a quarter of a segment.** A saturated event loop gives each viewer one pass for each iteration. From about 250 ms per iteration, all viewers fetch below the stream's rate. The feasibility test knew
   only the link's rate, so each viewer worked on the segment nearest its deadline, got 40 to 98% of it, and began the next one as late.
2. **Near a deadline, ranges shrink and requests get copies.** All viewers were there all the time, so the same media cost twice the datagrams, and a machine that had carried its audience no longer could.
3. **The link model took the host for the link.** Late reads passed for a buffering link of 1 to 3 Mbit/s, which cut a pass to one small burst.

Reports were late because an iteration took over a second.

## The fix

`HostDelayMonitor` measures how late the fetcher's timeouts run, so every driver has the control without any change. `HostOverloadControl` makes a viewer back off when it could not complete its next segment.
[overload.md](../../docs/overload.md#a-viewers-own-machine) has the rules. The simulator tests are `HostOverloadTest`, whose viewers share a modelled event loop, and `RepeatedPauseTest`.
[A later fix](backoff-outlasts-a-cpu-shortage.md) bounds the backoff at low live delays.

Each row adds to the one above. Real figures are single runs of 200 viewers with the software network, on a busy machine whose speed varied, so only large differences count.

| change | real: skipped of about 6,060 | real: overhead | simulated at 4 times the capacity: played; fetched over played |
| --- | --- | --- | --- |
| 0.4.0 | 5,821 | 12.3 | |
| Back off, and resume at any feasible segment after 0.3 to 0.6 s on time | 4,305 | 0.61 | 11%; 1.45, with 280 `deadline` violations |
| Resume at a young segment, fetch older ones only after 0.8 s on time, and discard a buffering state on a late host | 3,526 and 3,409 | 0.31 | 19%; 1.02 |
| Batch repairs and send no copies, as under a backlog at the senders | 2,238 and 1,916 | 0.24, 0.21 | 17%; 1.24. At 1.2 times, 97% instead of 90%. |
| Spread the viewers' thresholds further | 1,818 | 0.16 | 12 to 20%; 1.05 to 1.56, on four seeds |
| A longer backoff after a longer delay | | | 19 to 21%; 0.93 to 1.05, on five seeds |

With a keyframe every 4 s at twice the capacity, omitting the segments that depend on an omitted one, and letting a backoff elapse only while a keyframe can be begun, lowered the fetched ratio from 1.63 to 1.22 (simulated).

Repeated stops lost complete segments, because the release guard ended at a quarter of the live delay. A second stall now raises it to half. Stopped for 1.5 s of every 2, viewers on clean links skip 20 of 400 instead of 150 (simulated).

## Wrong guesses

- **Lateness alone is no reason to omit.** At half of their usual CPU time, 300 viewers on the former link of `lab --hosts` ran 290 ms late and skipped none of 8,096 segments, because batches are cheaper. The trigger is therefore the next segment's feasibility.
- **Requesting further ahead on a late host** looked like the direct cure for the first cause. It was not built: the limit of one range per pass is all that bounds an iteration's duration.
- **An idle host does not show that the shortage is over.** It is idle because all have backed off. A return after 0.3 s made all of them fetch their backlogs at once, and iterations took up to 2.8 s.
- **The minimum of three delays** noticed a sixfold overload only after 6 s, with 764 `deadline` violations. Two delays, and giving up hopeless segments, left 17.
- **Blocking the link model's samples was not enough.** A buffering state from the first late read then never ended.
- **Two late timeouts also occur on a host that only stops the process.** A backoff frees nothing there. Stopped for 300 of every 302 ms, simulated viewers skipped 208 of 892 instead of 130. A timeout 1 ms after each late one
  now shows whether the host has caught up: 113.
- **Ignoring the link after every late timeout** also raised the skips of stopped viewers, from 82 to 151 at 300 of every 330 ms. Only saturation counts: 81.
- **A backoff of up to 3 s** returned too late, and ending it faster on an idle host raised the fetched ratio to 1.26 with a keyframe every 4 s. Such a host is also idle while all wait for a keyframe.
- **Announcements** would cost an idle viewer up to 28 datagrams a second, more than the media. It polls one sender every 500 ms instead.

## Results

Real processes on one core of a busy machine, old and new alternately, with fresh seeds. A shortage lasts 14 s. A quota is the viewers' earlier CPU use divided by the factor. Overhead is about 0.13 without a shortage.

| case | skipped: 0.4.0 | now | overhead: 0.4.0; now |
| --- | --- | --- | --- |
| 200 viewers on the software network, of about 6,080 | 5,782, 5,767, 5,804 | 1,184, 1,666, 1,013 | 9.1 to 10.6; 0.16 to 0.18 |
| Its viewers that never started | 142, 125, 135 | 0, 1, 0 | |
| 200 viewers, quota factor 1.2, of 6,550 | 0 | 0 | 0.13; 0.13 |
| Factor 2 | 2,182, 2,142, 1,766 | 867, 874, 209 | 0.36 to 0.48; 0.14 to 0.16 |
| Factor 4 | 2,341, and 3 `deadline` | 2,326, of which fewer are in the shortage and more after it | 0.42; 0.20 |
| `load` with 300 viewers, factor 3, of 9,400 | 2,298 | 1,498 | |
| 40 processes of `watch`, factor 3 | 378 | 278 | |
| 10 viewers stopped for 1.5 s of every 2, of 330 | 76, and 5 `deadline` | 51, and 4 `deadline` | 0.52; 0.40 |
| The same for 300 of every 330 ms | 31 | 36 | |

An earlier build was run once with 125 viewers on the software network and a takeover: 175 of 3,225 skipped, where 0.4.0 had collapsed before the takeover and skipped 2,618. Those skips lasted for 7 s.

In the simulator, the fix against the same code without the delay's measurement:

| demand over capacity | played: without; with | fetched over played: without; with | `deadline` violations: without; with |
| --- | --- | --- | --- |
| 1.2 | 67%; over 85% | 1.2; under 1.2 | 0; 0 |
| 2 | 14%; over 45% | 3.3; under 1.2 | 139; 0 |
| 4 | 10%; over 15% | 2.0; under 1.2 | 818; 0 |
| 2, with a keyframe every 4 s | 5%; over 30% | 10.5; under 1.2 | 97; 0 |

The figures with the fix are the test's limits, which four to six seeds each met. Simulated viewers are never late otherwise, so `changing_links_search.py` (0 of 35,294), `low_delay_worst_link` (0 of 3,740) and three 4G traces (1 of 318)
gave the same results before and after.

## What stands in the way

- **Skips do not all end within 2 s.** After the factors 2 and 4, 1 to 3% of the viewers skipped a segment that was due 2 s after the shortage, and the last skip came up to 2 s later than in 0.4.0. An idle host proves nothing until the
  others have returned, and that takes about 1 s. The simulator test permits 10% of the viewers one skip between 2 and 3 s.
- **A viewer that has backed off costs a sixth of one that plays**, in passes with a cold cache and a flat profile. At the factor 4, about 15% play, and at 6 almost none.
- **A sudden sixfold overload delays reports.** One iteration then takes 2 to 3 s before any viewer can react, which caused 17 `deadline` and 2 `live_edge` violations among 300 viewers with an early build. `lab` now reads the clock
  just before the viewer's pass, which narrows the interval in which a preemption makes a handover late. Its effect was not measured.
- **A viewer that is stopped for most of each second still wastes bytes.** At 900 of 1,000 ms it skips 320 of 892 with an overhead of 0.78 (simulated), as before. It catches up in each run, so it does not back off.
  Requesting ahead for the length of the stops is the next thing to try. `KnownIssueMostlyStoppedViewersFetchWhatTheyCannotPlay` shows it.
- A browser, the C library and WebSocket share this code, but were not measured under a shortage.
