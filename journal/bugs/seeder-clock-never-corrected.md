# A seeder's clock stayed wrong, or drifted without limit

**Found by** an independent test of the pool. In `seeder_clock_bound_never_recovers`, viewers played 4.8 s behind after a slew of the
publisher's clock. In `cut_off_seeders_shorten_the_live_delay`, deadlines moved 30 ms earlier each minute.

**Cause.** The seeder kept its tightest upper bound whatever later readings said, and preferred it to its peers' at any age.

**Fix.** A reading whose lower end exceeds the bound replaces it. After 5 s without the publisher, `ServedClock` follows the tightest
peer. The peers' median would not do: peers that are cut off too confirm each other's drift. The arrival of a signed commit bounds the
offset from below, and the seeder's own bound or the median from above. Eviction uses the same clock.

**Cost.** One lying peer can set a cut-off seeder's clock back by the time that a commit takes to reach it.

**Tests.** `StreamClockBoundTest.ContradictingReadingReplacesTheBound`, `ServedClockTest`.
