# What the fixes of 0.3.0 cost a seeder

Viewers per core from `bench/capacity.py --systems braidcast-match --viewers 3000 --client-core-count 16`, with real processes
on one idle machine, in alternating runs. No run skipped a segment.

| runs | 0.2.0 | with the fixes |
| --- | --- | --- |
| 1a014f5 | 5,044, 4,987, 4,975 | 4,712, 4,984, 4,960 |
| d5e831a | 5,171, 4,994, 5,184 | 5,116, 4,476, 4,330 |
| Their warm-up | 4,558 | 4,809 |
| 189b85c, on another machine | 4,955, 4,261 | 4,459, 4,772 |
| 16d658d | 5,092, 5,370, 5,186 | 5,008, 5,367, 4,686 |

The median of the first row is 13% lower with the fixes, but the other rows differ by 3% or less, or favor the fixes, and 0.2.0 itself varies by more
than that. A cost of that size is therefore possible and not established. It was not traced to any one change. The lower
admission limit costs a further 7% of the viewers where the CPU is the limit (simulated).

## 0.4.1

Viewers per seeder core on the match's links, from real processes on an idle Zen 3 machine, in three alternating runs. The core was 60 to 78% busy.

```sh
bench/capacity.py --systems SYSTEM --viewers N --repeats 1 --backend zero-copy --client-core-count 14 --network-core-count 3
```

| system | N | 6f054a34 | 3a3bf795 | change of the median | skips, before and after |
| --- | --- | --- | --- | --- | --- |
| `braidcast-match` | 3,400 | 5,629, 4,877, 5,132 | 4,730, 4,837, 5,085 | -5.7% | 0 of 243,091; 0 of 242,915 |
| `chromium-match` | 600 | 899, 808, 936 | 770, 900, 809 | -10% | 0 of 41,215; 0 of 40,729 |
| `websocket-match` | 400 | 661, 602, 637 | 615, 573, 546 | -10% | 71 of 27,078; 61 of 27,002 |

Each pair of ranges overlaps, so three runs do not give the size of the cost, but all three medians fell. The accounts for each token and address were the first suspect.

**There is no such cost for native viewers or WebTransport.** With seeders of both versions on one core at the same time (`bench/compare_seeders.py`, on a busy Zen 5 machine), 38a0f955 took
1.006, 0.987 and 1.002 times the process time of 6f054a34 for native viewers, and 1.010, 0.992 and 1.009 times for Chromium. In a profile, `TokenPacer` has about 0.2%.
All those viewers share one token. WebSocket was not measured again.

### The whole round

6f054a34 against 37f15c85, on an idle Zen 3 machine, in three alternating runs, all listed in their order. Both executables ran under the newer `bench/capacity.py`, so both seeders ran without root.
The cores waited for their host for under 1 s in each run of 225 s. [performance.md](../docs/performance.md#cost-of-a-seeder) has the commands.

| measure | 6f054a34 | 37f15c85 | change of the median |
| --- | --- | --- | --- |
| Native viewers per core | 5,854, 4,945, 5,393 | 5,711, 4,970, 5,338 | -1.0% |
| WebTransport viewers per core | 888, 786, 875 | 1,083, 893, 999 | +14% |
| WebSocket viewers per core | 609, 575, 603 | 592, 617, 628 | +2.3% |
| nginx in the same run | 747, 710, 719 | 754, 698, 702 | -2.4% |
| WebSocket skips, of about 9,700 | 18, 36, 17 | 5, 3, 17 | |
| Mbit/s per native viewer | 4.38, 4.36, 4.37 | 4.40, 4.40, 4.41 | +0.7% |
| Mbit/s per WebTransport viewer | 4.47, 4.49, 4.48 | 4.43, 4.46, 4.47 | -0.4% |
| Mbit/s per WebSocket viewer | 4.45, 4.43, 4.44 | 4.44, 4.44, 4.46 | 0% |
| Motion after navigation, median of 8 visits in ms | 762, 768, 752 | 767, 762, 744 | 0% |
| Motion after a switch, the same | 298, 277, 288 | 300, 304, 308 | +5.6% |

Three changes lie outside the other version's range: the gain of WebTransport, 0.7% more bytes for a native viewer, and 16 ms more for a switch. Neither cost was traced to a change.
A switch's single times overlap entirely, from 250 to 344 ms. The native gain of 17% that 955d810e showed in an earlier series did not repeat.

Clean links and Firefox were measured only with 117309b6, on another machine of that kind, so they compare only roughly with 0.4.0 at bc77d482, whose medians are in parentheses: native 7,864, 7,448 and 7,341 (7,252), Chromium 1,420, 1,452 and 1,315 (1,303),
WebSocket 1,097, 1,111 and 1,046 (965), nginx 1,054, 1,019 and 1,188 (1,009), and Firefox on the match's links 973, 920 and 1,030 (1,031). No run skipped a segment. Two earlier series had skips for a cause that was never traced: one run of 0.4.0 with 6,148 native viewers
(14,681 of 141,984), and WebTransport on a busy Emerald Rapids machine with the core 82% busy (2,124 of 61,426).

In the simulator, on fresh seeds of 10a39a90, the largest overheads are up to 0.8 points above those that the manual had for a9b1805: 18.8% against 18.3% in `worst_link`, and 12.8% against 12.0% in `mid_segment_death`. That of `match` is unchanged, and
that of `low_delay_worst_link` fell from 36.0 to 33.8%. The seeds differ, and a9b1805 predates 0.4.0, so this is no cost of this round alone. Its larger samples were 0 of 3,119,505 in `mid_segment_death`, 0 of 3,100,493 in `worst_link`, and 3 of 3,057,460 in `low_delay_worst_link`.
