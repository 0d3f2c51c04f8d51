# `make test` did not pass on two cores (T103)

**Found by** the check of 0.4.0, in which five end-to-end tests timed out on two cores.

**The run.** The parts of `make test` ran with 10a39a90 under `taskset` on two cores, which other work shared, at a load average of 50 to 100 on the 32-core machine.

| part | result |
| --- | --- |
| End-to-end tests, two at once | 630 passed, 4 failed, and 11 are expected failures, in 44 minutes. None timed out. |
| Those four again, alone | All passed. |
| Exclusive tests | All 6 passed, in 3 minutes. |
| Unit tests | None of 1,671 failed, in 108 s. |
| Simulator tests, the longest first | None of 562 failed in 14 minutes. The other 432 had no time. |

**Causes and fixes.**

- `E2E_JOBS` was 3 even on two cores. It is now at most the number of cores. Three at once were not run for comparison.
- Two cases of `test_viewer_that_is_suspended_during_a_write_plays_nothing_after_its_deadline` failed with "filedescriptor out of range in select()". `allocate_port` kept a socket for each port until its process ended, and
  one of two workers allocates over 1,000. It now keeps the latest 512. With 1,100 ports allocated beforehand, the test fails without that change and passes with it.

**Not fixed.** No whole `make test` has passed on two cores in one run. Neither of these tests was changed:

- In `test_blocked_page_reports_what_it_missed_and_a_stopped_player_uncovers_the_video`, the publisher published nothing for 4.9 s and omitted two segments, which the test then missed. It probably lacked CPU time, which was not measured.
- In `test_fan_on_a_phone_chooses_tracks_replays_30_s_and_returns`, the browser decoded 1,510 bytes of audio in the one second that is measured, where over 4,000 are expected. The cause was not traced.
