# Cuts that two publishers agree on

A standby can continue at the next byte only if it has cut the same feed in the same places. At f2dcd1d each cut counted
from the previous one, so a disagreement lasted as long as no keyframe forced a cut. Two timers also moved cuts: 150 ms
for a held PAT, and 1.1 s of wall time for a segment.

`CutAgreementTest` cuts one generated feed with random read sizes and 140 ms of jitter, from a late start, and after a
loss. It varies the frame rate, the timestamp's origin, its wrap and its resolution. Failing seeds, in virtual time:

| keyframe interval | must agree after | f2dcd1d, seeds 1 to 30 | anchors, seeds 1001 to 2000 |
| --- | --- | --- | --- |
| every frame | 1.5 s | 30 | 0 |
| 0.2 s | 1.5 s | 28 | 0 |
| 0.3 s | 2 s | 26 | 0 |
| 0.5 s | 2 s | 22 | 0 |
| 1 s | 2.2 s | 0 | 0 |
| 2 s | 4.2 s | 0 | 0 |
| random, up to 0.7 s | 2 s | 8 | 0 |
| random, 0.1 to 3 s | 6 s | 3 | 0 |
| 10 s | 5.7 s | 17 | 0 |
| none | 5.7 s | 28 | 0 |

## Options

Only the last was built.

| option | objection |
| --- | --- |
| Cut at every keyframe. | 25 segments a second for intra-only video, and none without keyframes. |
| Cut where a hash of the frame is small. | Geometric durations, while every millisecond above 1 s is taken from repair. |
| Cut at each whole second of the timestamp, and at keyframes. | Doubles the segment count of the usual 1 s interval. |
| Cut when timestamp / interval is a multiple of n. | Millisecond timestamps make the interval vary, and the quotient random. |
| **Anchors that depend only on recent frames, and the old rules between them.** | One short segment per group of pictures longer than 4.5 s: 11 instead of 10 in the 10 s sample. |

The planner computes in 90 kHz ticks. Microseconds are rounded from each reader's first frame, so they could differ by
one at a threshold.

## What still depends on time

A stalled encoder must not keep a segment open past its deadline, so the 1.25 s timeout stays. The planner does not
learn of that cut, so it moves no other. It falls after the last whole frame, which needs the frame's end: a video PES
packet usually has no length. Waiting for the next frame would hold every stream's last frame for 2.5 s. Stuffing in the
adaptation field shows the end at once, except for one frame in 184.

The flag that lets viewers join a stream without keyframes still needs 20 s of history, so it agrees only after that.
