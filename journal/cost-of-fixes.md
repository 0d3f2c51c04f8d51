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
