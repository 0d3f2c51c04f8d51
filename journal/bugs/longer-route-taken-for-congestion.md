# A longer route, or a seeder's reboot, passed for congestion

**Found by** an independent test of recovery: `link_change_skips_segments`, `rebooted_seeders_look_like_congestion` and
`changing_links_search`. When loss and round trip rose together, a quarter of the viewers skipped, from 12 s later.

**Cause.** A path's base one-way delay rose by only 0.3 ms a second, and outlived its seeder's process. Any step, also that
of a rebooted clock, was a standing queue for minutes. No loss baseline is learned behind a queue, so the new random loss went
into the TCP-friendly equation.

**Fix.** A new process resets the base delay. A delay that all bursts exceed for 1.5 s, or 3 s below 20 ms, is a longer route if it is constant, or
if the requests have it too; a download's queue is neither. The verdicts since the step are then taken back, and the base
round trips of paths and tickets follow. If the requests' loss rises with the downlink's, the baseline starts again.

**What failed** (simulated).
- Raising only the base delay left 60 skips of 600 behind queues of 5 to 15 ms. The verdict outlived it, and new senders had
  the old round trip from their tickets, so their bursts collided.
- Trusting a path's first Status over its ticket took a narrow link's queue for the route.
- Restarting the baseline on the requests' loss alone, and following steps within the jitter, also acted on links that had
  not changed, and two fault tests failed.

**Result**, with the fixes for [policers](loss-step-taken-for-a-shared-policer.md) and [slow senders](slow-senders-kept.md).
Seeds 6001 to 6600 of `changing_links_search` skip 13 of 2,328,105 simulated segments and break no promise. All are behind seeders'
queues of 3 ms, and 12 precede the first fault. Seeds 1 to 600 had skipped 2,046, and three broke `recovery`. Of those three, seed 127
skips nothing on real processes. Seed 504 skipped 4 of 4,944 and broke `recovery` twice on a saturated machine, and skipped nothing
in a second run; the first was not traced.

**Cost.** A queue of other flows in both directions at once passes for a route. Only its overflows then show it, as for a
viewer that joins behind it.

**Under jitter**, 230 ms and 10% more in the downlink alone still cost 32 skips of 600, because the delay was not constant. A
spread that successive samples differ by anyway now counts as jitter, unless bursts lose their tails. The round trip must
have risen too, because busy seeders' batches passed the first version. The trough of a deep queue
can therefore pass for a route. Two more faults showed behind short queues. A change was dated by the window that proved it,
which could be after the false verdict. And a path that the verdict starved had too few samples for 12 s; it now follows the others.

**Open.** Without tail loss, a standing queue that varies as jitter does passes for a route. So does one that grows by 8 ms a second
under 30 ms of jitter. `RouteChangeTest.KnownIssue*` show both in the estimator; the effect on other flows was not measured.
Longer windows under jitter trade one error for the other, and were not kept. With 1.5, 3 and 4.5 s, the growing queue passes for a route
in 185, 45 and 3 of 200 seeds, a route still passes for a queue after 5 s in 5, 45 and 66, and three simulated route changes cost 0, 1 and 7 skips.

With mixed caps, `needs_trains` depends on the last burst's sender. Deciding by all senders gained nothing, with 4 skips of 12,516
against 2, so that is unchanged.

**Tests.** `RouteChangeTest`, `LinkChangeTest.LongerRoute*`, and `bench/search_scenarios.py --ranges links`.
