# Checking continuity where bytes repeat

## Problem

The checker told a segment's position from its bytes, so no scenario could loop, and the random searches never drew the inputs
behind 40 of the 57 recorded wrong answers. The redesign also adds bounds to gaps, and "unknown" would pass a check that
only asks for true bounds.

## Ground truth

| option | result |
| --- | --- |
| The signed offset, or a new field in the publisher's events | Rejected: it is the claim under test. |
| A watermark in the bytes or the durations | Rejected: the product could use it, and the feed would no longer loop. |
| The real segmenter on synthetic MPEG-TS | Not built: every other check assumes 1 s segments. The audit covers the segmenter. |
| **The log of what the testbed has fed** | Chosen. A segment is the latest occurrence that its publisher had when it gave the number, and that precedes the next segment of its epoch. |

The log is exact for a segment that is numbered on arrival, and a backlog is anchored by the live segment that ends it. A
publisher that dies while it paces a backlog of more than one iteration could be located an iteration late. The first version
also took an unpublished end marker for a segment of the input, which located a whole epoch one iteration early and reported
defects that were none. All rows below but the last include those.

The audit uses the harness's own send times: a played segment is the iteration that was sent one live delay earlier.

## Limits that were wrong at first

Each was widened after the product tripped it, and only with two histories that no publisher can tell apart.

| first limit | why it was wrong |
| --- | --- |
| An unproven late copy's bounds are its lag plus 1.5 s apart. | Until 12 s on both sides are covered, the match may be one iteration of a loop that has yet to show. |
| The same limit after a restart of all seeders. | The stream may have ended and begun again, so the minimum is 0. |
| An undeclared delay on a loop under 750 ms is avoidable. | Only by omitting 12 s at every restart on filler. It gives the same input as no delay, so it counts as ambiguous. That is less than "a late copy never repeats media". |
| Playback resumes only at a keyframe. | A jump of whole iterations gives a decoder the same bytes. |
| A still picture's segments have duration 0. | The segmenter measures them. Only their timestamps stop. |

A late copy of a loop was also excused across a pool restart for the fifth row. That was wrong, because a viewer that has seen the loop could omit the lag.
A late copy is not excused once the stream has left the loop. That distinction found most of the later repetitions.

## Search results

All are simulated, with `bench/search_scenarios.py --ranges continuity`. A scenario takes 0.1 s of one core. The figures count
scenarios, without the ambiguous ones. The first two rows precede the draws of files, state and declared delays.

| code | seeds | repetition | unreported loss | false bound | wide bound | wrong sum | abort |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0's logic | 1 to 1,000 | 37 | 652, as it has no `gap` | - | - | 166 | 0 |
| Runs and locks, first version | 1 to 1,000 | 47 | 5 | 24 | 123 | 7 | 3 |
| The same, with the limits above corrected | 1 to 1,000 | 8 | 0 | 4 | 76 | 7 | 2 |
| The end of a loop tests the delay | 1,001 to 3,000 | 9 | 0 | 5 | 41 | 2 | 0 |
| Loops across other cuts; bounded restarts | 7,001 to 10,000 | 12 | 0 | 6 | 6 | 1 | 0 |
| Declared delays are binding (d20eed8) | 30,001 to 33,000 | 10 | 0 | 5 | 4 | 2 | 0 |

The goal of 1,000 seeds without a defect is missed. The last row has 12 scenarios with a repetition or a false bound, and 107 more with a defect on an
ambiguous input. Eleven of the 12 have an undeclared delay on a feed without usable timestamps. Fixing such cases one by one did not
lower their rate, about 0.4%. Omitting 12 s after every unproven takeover on such a feed would, but a plain restart on a slate would pay that too.

The fall from the second row to the third is a change of the checker and the draws, not of the product. On the same seeds, the first
version skipped 12,652 viewer-segments and 0.3.0's logic 12,972, so proofs cost no media overall.

## The model

The prototype's model had ten segments and no lag beyond the tolerance. The port has 32 segments, lags of up to 11.5 s in both
directions, and the real `update_lock`, `restrict_lock_to_loop`, `measure_unproven_gap` and `classify_transition`. It found three defects:

1. A tentative lock was used before the late side of its window had arrived, and repeated 1 s of a 1 s loop.
2. A copy 4 s late on a 5 s loop matched at -1 s, and repeated an iteration.
3. A new run discarded the knowledge that a loop's delay is wrong.

It now checks 1,328,640 histories with 610 million pairs in about 40 s without a defect, and each of seven mutations causes one.
Another 465,024 histories have a delay of whole iterations and are not checked. On other loops with an undeclared delay, it
checks only that the successor does not begin with published media.

The model restates how a successor combines these functions, and the real planner has more cases. It was clean while the search
still found repetitions, nearly all after a restart of all servers, at the end of a stream, or in a second takeover, none of which it has.
The search is the stronger tool.

## Fresh seeds at a0cc88c

`bench/search_scenarios.py --ranges continuity --first-seed 900001 --count 1000`, simulated, checked the bounds of 3,263 gaps.
No scenario has an unreported loss. Seeds 900875 and 900977 repeat media, and 900558 and 900977 report a false bound. Another 37 have a
defect on an input that counts as ambiguous. 44 break `recovery`, 18 `deadline` and 10 `live_edge`, which were not traced.
In ten, later media has lower numbers.

The excuses for whole iterations and for a delay that nothing shows have since been removed: see [unknown-lag.md](unknown-lag.md). The model now
checks every pair of commits on a loop with an undeclared delay too.
