# Viewers did not learn of added seeders in time

**Found by** an independent test of the pool: `viewers_miss_added_seeders_before_old_ones_fail`. Six seeders joined, the old six failed
3 s later, and a quarter of the viewers never played again.

**Cause.** A playing viewer asked for two random members every 2.5 s.

**Fix.** For 3 s after its member count rises, a seeder sets a spare bit in each Status. A viewer with room for candidates then asks for
ten members once a second, unless that sender is overloaded. Probing that often at all times would cost every viewer 1 kB a second.

**Test.** `ReplacementTest.ViewersFindAddedSeedersBeforeAllOthersFail`.
