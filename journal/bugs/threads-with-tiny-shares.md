# Many seeder threads starved a distant viewer

Found by an independent test of the core: `many_seeder_threads_starve_distant_viewer.py`.

**Symptom.** Six idle seeders with caps of 100 Mbit/s and `--threads 64` could not serve one viewer at 10% loss and 300 ms. It
skipped about every second segment.

**Cause.** One thread serves a connection, and grants it no more than the thread's share of the cap, here 1.5 Mbit/s. The viewer
needs several times its committed rate to catch up.

**Fix.** A seeder runs at most one thread for each 20 Mbit/s of its cap, which covers the 16 Mbit/s that an idle seeder grants for
bursts, and logs when that is fewer than `--threads`. This replaces the refusal of under 1 Mbit/s per thread. Lending rate between
threads for each burst was not built: one core sends over a hundred times 20 Mbit/s, so the further threads added no capacity.

**Test.** `test_each_thread_gets_a_share_of_the_cap_that_serves_any_viewer`. The script now plays 30 segments and skips none.
