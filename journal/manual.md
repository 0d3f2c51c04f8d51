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
