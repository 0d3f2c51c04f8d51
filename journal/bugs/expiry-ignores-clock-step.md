# Token expiry ignored corrections of the wall clock

Found by an independent test of the operator tools (`seeder_ignores_wall_clock_step`). After a step of 2 h, seeders
served expired tokens or refused valid ones.

**Cause.** The clock's offset was read once.

**Fix.** Each serving thread reads it every 100 ms, and moves the expiry of its open connections too.

**Test.** `WallClockTest`.
