# Fuzzing

A fuzzer that sends random bytes to a node tests only the MAC check, and one that sends them to the segmenter tests only
the sync byte. So each stateful target builds valid input and lets the fuzzer edit it. `network` runs a publisher, four
seeders and a viewer for 6 s of virtual time, learns the connection keys from the handshakes, and recomputes the MAC
after each edit. `transport_stream` builds tables with valid checksums.

The wire format has one encoding for each value, with shortest varints and zero reserved bits, so that `message` can
check a decoder by encoding its result again.

## Runs

libFuzzer with AddressSanitizer and UndefinedBehaviorSanitizer, niced, on a 32-core AMD EPYC virtual machine that was
fully loaded with other work. A repeated run continued from the earlier corpus, on newer code.

| target | runs | inputs | findings |
| --- | --- | --- | --- |
| `key` | 611 s | 21.7 million | 0 |
| `message` | 3 of 611 s; the second added the control messages, the third the checker's decoder | 46.6, 31.0 and 28.6 million | 0 |
| `part` | 611 s | 2.1 million | 0 |
| `link` | 611 s | 2.9 million | 0 |
| `scenario` | 2 of 611 s; the second added `--emulate-link` and `--policy` | 4.5 and 1.4 million | 0 |
| `transport_stream` | 611 s | 411,000 | 0 |
| `rtp` | 611 s | 5.5 million | 0 |
| `network` | 3 processes for 611 s, 5 for 1,201 s, 3 for 611 s | 51,000, 208,000 and 78,000 | 0 |

`network` manages only 27 to 43 inputs a second, and a profile showed no single cause, so its result is weak evidence.
Its coverage during the second run was about half of the instrumented edges of `fetch`, `viewer`, `serve`, `seeder` and
`publisher`. The report showed that no input produced a wrong MAC, so the refusal paths were never run; the third run
added that. It has too few viewers to start the capacity estimator.

### Wire version 3

The same machine, again niced and fully loaded. Each run of `network` now has a standby, a takeover and the primary's return,
and it also edits Reminders and delivery counts. It manages 5 inputs a second, so it remains weak evidence: it reached 20,286
of about 62,600 instrumented edges. It sends no revocation or viewer report. `quic` and `records` are new, and ngtcp2 is now instrumented.
`records` covers reading a file, and not merging what it contains.

| target | runs | inputs | findings |
| --- | --- | --- | --- |
| `key` | 240 s | 291,000 | 0 |
| `message` | 200 s | 3.5 million | 0 |
| `part` | 240 s | 118,000 | 0 |
| `link` | 200 s | 674,000 | 0 |
| `scenario` | 200 s | 427,000 | 0 |
| `transport_stream` | 200 s | 215,000 | 0 |
| `rtp` | 200 s | 102,000 | 0 |
| `http3` | 240 s, before ngtcp2 was instrumented | 468,000 | 0 |
| `quic` | 200 and 300 s | 32,000 and 68,000 | 0 |
| `records` | 240 s after the fixes | 561,000 | [2](bugs/forged-records-file.md), within the first 60 inputs |
| `network` | 300 s, and 2 processes for 600 s | 1,481 and 6,797 | 0 |

## What went wrong

- Clang 14 cannot compile the range views of libstdc++ 12, so fuzzing and linting use Clang 16.
- The first coverage report listed no uncovered function, which looked like a good result. The symbolizer was missing.
