# One cursor for the viewer and the recorder

## Problem

The viewer decided by position whether media was new, and related two timelines by equal digests (`FeedMatcher`). The
recorder had a second accounting (`RecordingEnd`), which `WatchSession` merged with the viewer's events through four fields
and five functions. Neither could say "unknown", so bugs A22, A28 to A30 and A32 to A34 gave wrong answers.

## Decision

`PlaybackCursor` holds the last played commit and what has been reported since. `classify_transition` alone decides whether a
segment may play, and gives the bounds of its gap. Positions remain, but only to time and estimate skips: a skip is due by its
deadline, when the viewer may have no more than a number. The recorder saves the cursor and hands it to its next viewer, so it has no
accounting of its own. `FeedMatcher`, `MissedEndDetector` and `RecordingEnd` are gone. The detector's rule, that an end counts if it
follows the viewer's join, is now one comparison of positions in `StartSelector`, without its 1 s survey and its "has waited" flag.

| choice | alternative | reason |
| --- | --- | --- |
| An output adds its drops to the viewer's gap. | It calls `classify_transition` itself. | That needs each epoch's clock in every output, also on the page's thread. Sums of true bounds are true. |
| The C library puts the bounds on the played event. | A gap event of its own. | The segment can become late between two reads, and the gap would then name a skipped one. |
| The worker tells the page how many preceding segments each one needs. | A keyframe rule in JavaScript. | The rule exists once. Four of its six copies resumed the video at an audio keyframe in a still picture. |
| The reference moves to a skipped commit only at an end or on another timeline. | It follows every skipped commit. | Each change of run would add 1.5 s to the width. |
| Position records are binary. | Text, as before. | A commit of up to 305 bytes does not fit a sector in base64. |

## What failed

- **Clamping distances across timelines at 0**, as the old code did, played a segment that an estimate had already reported. The
  matcher had hidden that.
- **Dropping a possible repeat silently.** On a loop, the viewer froze for up to 12.75 s without an event, and the search found skips of 1 s
  where 6 s and 8 s were missing. Timestamps that have jumped within 12 s now measure nothing, so the clock does, and each omitted segment is
  reported at its deadline. Reporting always would have been simpler, but a late copy of a regular feed would then cost false skips and a keyframe interval.
- **Preferring the clock when timestamps are 1 to 12 s behind it** keeps the old estimate for an encoder that restarts early in a stream, but
  reported 4,221 ms for 2,000 ms on a late copy. The histories are equal, so the timestamps give the estimate, and the bounds cover both.
- **Counting a waiting viewer from its Welcome** reports the pause in which it joined. Commits instead count pauses and name the last two,
  for 7 bytes in the history. On real processes, the error of A30 fell from 8 s to 1 ms. After three pauses, the viewer counts from its join.
- **Adding a continuation's default bounds** to a gap made its maximum unknown. The checker's limit on widths found it: of the continuity
  seeds 5,001 to 6,000, 24 had too wide a bound before the fix, and 2 after it (simulated).
- **Timing a pipe's single write** marked a whole segment as late when SIGSTOP came directly after it. Only a write that is known to
  be incomplete is timed.

## Late and missing reports

All figures are simulated.

**A removed sender's key.** A paused seeder keeps a connection whose close was lost, but the viewer discarded its key after 7 s, and
with it the only Status that announced four segments. With seeders that run for 0.2 s of every 4.9 s, 4 of 200 seeds had a late report,
and 3 with 0.3.0, so it was no regression of the cursor. No timeout is right for a pause. The viewer keeps the last 32 keys, and no seed fails.

**Positions that are only lower bounds.** Of the continuity seeds 5,001 to 6,600, 14 had a segment without a timely report. The causes are
read from their events, and only the first is confirmed by a fix.

| cause | seeds | state |
| --- | --- | --- |
| A restarted publisher continues from its saved commit with a gap of unknown length, at a position that the viewer has passed. | 6039, 6375, 6567 | Fixed. |
| The same, for a viewer that is paused during the successor's first segments. | 5422 | Open. |
| On a loop, the gap's estimate is about 0, so the lost last segment of the old epoch counts as replaced. | 5710, 5948, 6374 | Open. |
| A publisher ingests a backlog. The viewer dates it by that ingest time, and the checker by an earlier one. | 5294, 5511, 5990, 6336 | Open. |
| After a restart of all servers, a segment is omitted as a possible copy. | 5248, 6540 | Open. |
| All seeders fail in a split, and only the side that the viewer does not follow has announced the segment. | 5353 | Open. |

The cursor now moves back to such a successor if its ingest time follows the cursor's. `classify_transition` still decides whether
it plays. That alone cost each viewer a second segment: a loop's digests chain after whole iterations, so the next segment
seemed to overlap the report. A segment is now contiguous only if no report lies before it. The search has 11 such seeds left, no new
violation, and 19,715 skipped viewer-segments for 19,727 before (19,731 with the first change alone).

## Histories that give the same observations

- **A32.** A segment of 320 ms and one of 1 s have the same descriptor, and the report is due before the commit. The skip has
  `is_estimate`, and a later gap is exact.
- **A28, and A29 without any saved state.** No surviving record depends on the length of the viewer's stream. The gap has no maximum (A28),
  or a minimum that omits the idle time (A29).
- **A48.** Two players send identical requests, and either may reconnect first. The queue that one loses is reported as `undelivered`.
- **A49.** An origin that skipped sees the same whether or not another origin did. If all did, it must serve a final list, so it also does
  if another has the whole one. A list from commits alone was not built: the origin can lack the commit too, a name covers
  tables that only the bytes show, and after a common skip every player would get a 404. The short list is a suffix of the whole one.

## Open

A viewer cannot disprove a copy by its bytes. If no server or report survives, and another encoder's timestamps are up to 12 s behind the
played ones, it omits that much. The gap covers it, but no `skipped` event comes by the deadline.
