# Segments of 100 to 1,000 ms

The descriptor already carried the target duration. What remained was the cut, the counts that stood for times, and HLS.

## Counts

The publisher's averages, the live range and the join range of a seeder, the commits that a seeder may have missed, and the clamp of a viewer's stream profile are
now durations. The 64 acknowledgements of a heartbeat cover 5 s of the shortest segments, above the 4 s for which a segment waits. `kEpochStride`
stays a count: it matters only if the wall clock has gone back, and then lasts four hours instead of two days.

## HLS groups

A group was one or two segments. With 250 ms that would list media segments of 0.5 s, three of four without a keyframe.

| rule for the end of a group | result |
| --- | --- |
| A count of 2 s divided by the target | At 25 pictures a second, 250 ms gives eight segments of 240 ms and one of 80 ms, so the ninth became a group without a keyframe. |
| A count of 2.5 s divided by the longest segment | The same defect at 100 ms, whose segments last 80 ms, and groups of 4 s at 5 pictures a second. |
| The signed sum of the durations | Correct, for two more bytes in each commit. It also changed the groups of the default duration after a short segment. |
| **The count times this segment's duration, unless that is a remainder** | Equal to the old rule at 1 s. Kept. |

The counts of this group and the one before also tell a joining viewer where the latest keyframe is.

## Random searches

Simulated, seeds 1 to 40, each scenario at its own live delay:

| ranges | 1,000 ms | 250 ms |
| --- | --- | --- |
| brief | 76 of 60,454 skipped, no violation | 157 of 241,208, no violation |
| takeover | not run | 0 of 650,868, no violation |
| continuity | 638 of 3,825; `recovery` in one scenario and `live_edge` in one | 2,577 of 15,341; `recovery` in two |

## A takeover

Simulated, clean link, 10 viewers, four kill times. A takeover takes about 0.5 s, so it costs nothing at a fixed 1.5 s. At the automatic delay, each viewer
lost 0 to 0.4 s with 250 ms segments, and 0.3 to 1.9 s with 100 ms. A skip lasts until the next keyframe, so the worst case is the keyframe interval more.

## A side effect

Four more bytes in a commit changed the outcome of ten simulator tests of busy pools and changing links. They run near a limit, on one seed each.
