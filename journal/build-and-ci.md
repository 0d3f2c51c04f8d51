# The time of the checks, and the package

Times are from a 32-core AMD EPYC virtual machine that was fully loaded with other work.

## Linting

The first whole `make lint` took 77 CPU minutes, compilation included. All five analyzer reports were false positives
inside CLI11 and cereal.

| change | effect |
| --- | --- |
| shallow analysis | 20 s to 13 s on `server.cpp`, 63 s to 40 s on `role_options.cpp`; the CLI11 report is gone |
| no `bugprone-reserved-identifier` | 8 to 14% of the time of the syntactic checks |
| passes cached by a hash of all inputs | 0.3 s for an unchanged source; 34 CPU minutes for all 253 with an empty cache |

I expected shallow analysis to remove the cereal reports too, and then that excluding the core checks would. Neither did:
clang-tidy reports the core checks while any analyzer check is on. The analyzer is off in `src/testbed/lab`.

`make test` on two cores (`taskset`), already compiled, took 5 min 48 s. `.ci/run` in a new clone with `JOBS=8
E2E_JOBS=8` and partly filled caches took 9 min 28 s.

## A fresh machine

`make package` as an ordinary user in a minimal Debian 12 root, with the mpegts.js archive supplied by hand, showed that
two libraries were not marked as build dependencies. The package was then installed in a second root and booted under
QEMU. The three units, with their sandboxing, delivered a file byte for byte, and removing the package stopped them.
The test suite runs the units' command lines, but not systemd.

## A sample that changed between runs

One sample was cut at a fixed byte offset, packet 15,000. The encoder is multithreaded, and the nearest keyframe was at
packet 14,773 in one run and 15,345 in another, so the expected segment count failed on a new checkout. The cut is now in
the middle of that group of pictures.

## The order of the unit and simulator tests

Under AddressSanitizer, the 2,665 tests of one run on 32 cores took 17,495 s together, so the limit is 547 s, and the longest took 618 s. The run took 908 s, because a new build directory has no recorded costs, and CTest
then starts the parameterized simulations last. The table replays that run's times through a list scheduler, which gives 904 and 140 s for the measured 908 and 141 s.

| order | AddressSanitizer | release |
| --- | --- | --- |
| As listed | 904 s | 140 s |
| The 13 longest first | 648 s | 100 s |
| Then five long suites, as in `tests/sim/test_costs.cmake` | 618 s | 83 s |

One test for each seed of `LostHeartbeatsDoNotLowerTheQuorum` could gain at most 71 s more, and was not tried. The end-to-end tests keep their 8 workers: with 12, two had failed.
