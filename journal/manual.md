# The manual, and the test of its commands

## Problem

The manual had 70,000 words. Its pages mixed three readers: a broadcaster who sets a pool up, an operator who looks a symptom up, and a developer. They also repeated many thresholds of the code, and
no test ran a command of the guide.

## Running the pages' commands

`tests/e2e/test_guide.py` takes the code blocks from the guide and the runbook, and feeds them to one Bash process with the unpacked package on its path. A test fails if a block remains that it has not run.

| option | result |
| --- | --- |
| Replace the pages' ports by free ones | Not built. The guide computes its ports (`710$n`), so the test would have run other text than the reader does. |
| A network namespace with its own `/etc/hosts` | Chosen. The ports, the multicast groups and names such as `seeder1` stay as written. Eleven substitutions remain, and seven of them let the TOML files of several machines share one. |
| Run pytest itself in the namespace, for the browser | Not needed. With `--remote-debugging-pipe`, a driver outside controls a Chromium inside. |

The guide takes 38 s and the runbook 27 s, each after 7 s for the package. Two of the guide's fixed sleeps became loops that wait for their event.

The guide passed at its first run. The runbook did not work after it: its token, `load` and `watch` were for the default stream, which the guide's pool does not have. The corrected token then showed a
bug. `status` refused an operator's token for `league` unless `--stream` was given, although the survey already handled that case.

## Under a real systemd

`check_package_upgrade.py` passed from 0.3.0 to 0.4.0, in `systemd-nspawn --private-network` on a `debootstrap` root. In the same container, the guide's two TOML files ran under their real units, with port 443, a reload and RTP multicast.
A viewer over TLS played 13 segments of the source's bytes and skipped none. That run is not a test.

## Stored files

The tests had the keys, tokens, links, recordings and three scenarios of each release. They now also have each release's packaged TOML files, and the state directories, event files and position file that 0.3.0 wrote.
The first attempt to save a future epoch, which shows that the file is read, ran 0.3.0 under `faketime`. That breaks `timerfd_settime`, so the fixture's publisher began with a future epoch in its file instead.

No event file of 0.1.0 or 0.2.0 is a fixture: all three releases write each line with the same format string. In a single check, `sim` accepted all 83 scenario files of the three releases.

## Pages

| change | reason |
| --- | --- |
| `standby.md`, `encoders.md` and `players.md` each lost their second half to a new page. | Most of each page was not about the setup. |
| `protocol-rules.md`, `replication.md`, `fetching.md` and `overload.md` name few thresholds. | Each is a named constant. A number stayed if an operator can observe it or must plan for it. |
| `protocol.md` stayed one page. | A separate page for the control messages would have shortened a viewer's part by a third, but the headers of `src/protocol` name the page, and a format is read by search. |
| A glossary | Most pages used "commit", "grant", "sender" or "fed" without a definition. |

Reading the pages against each other found one false claim: the threat model said that an issuer key with scopes can revoke any token.

## The edit for 0.4.1

The fixes of 0.4.1 had each added a sentence to some page. A model read all pages against each other, the changelog, `--help` and the list of expected failures. It read the code only where two pages differed.

- Passages with several cases became lists or tables: a seeder's health, the page's formats, broadcast IDs, a standby's limits, the message budget and eleven known issues.
- The runbook had no order for upgrading publishers, and four procedures in table cells.
- One **Test** line was wrong. "Skipped durations can be wrong after a break" does have an expected failure.

### Figures that were measured again

Each ran once at commit 10a39a90, with real processes on nine cores of a busy machine.

| figure | before 0.4.1 | now |
| --- | --- | --- |
| The players' delay beyond the live delay | Under 0.1 s for mpv and ffplay, 0.3 to 0.4 s for the page, and 3 to 4 s for HLS (0.1.0) | None for the first three, and 2.2 to 2.3 s for HLS |
| Skips at 0.1% input loss, with keyframes 1 and 2 s apart | 14% and 28% | 16% and 27% |
| The slowest start in `surge` | 2,203 ms | 2,352 ms. Both exceed the scenario's limit of 2,000. |
| The 99th percentile of a paced join in `switching`, on its two kinds of link | 1,996 and 2,700 ms, without a lead | 1,909 ms on both |

### Figures of 0.4.0 and earlier that left the manual

- A publisher of 3,000 seeders needed about a fifth of a core.
- The session log took about 0.6% of a seeder's CPU time. `audience-report` read a million fans in 26 s and 830 MiB, on four cores.
- Before seeders restarted BBR, WebSocket viewers on 20 Mbit/s skipped 2 of 29,882 segments at 5% loss and 150 ms, and 2 of 421 at 10% and 100 ms.
- `bench/streams.py` gave 132, 176 and 169 microseconds for a viewer-second with one stream, and 176, 214 and 194 with 50. The latter runs skipped 0 of 70,909, 10,887 of 67,149 and 244 of 68,917 segments.

In `scenarios/fifty_streams.toml`, a third of 345 viewers moves to the smallest of 50 streams while one of three sites fails with its publishers.
These are `braidcast lab` runs with real processes on ten cores of a virtual machine. No run had a violation or a viewer that never started.

| `--seed` | skipped | copies of a stream per site | from a switch to the first played segment, median and p99 in ms |
| --- | --- | --- | --- |
| 8101 | 0 of 16,140 | 3.3 | 629, 1,589 |
| 8102 | 0 of 16,104 | 3.4 | 772, 1,898 |
| 8103 | 0 of 16,070 | 3.0 | 704, 1,976 |

Each run has about 110 switches, and the slowest took 3.1 s. The scenario needs about eight cores: on six busy ones, one run in three skipped 44 segments and broke `recovery`.
