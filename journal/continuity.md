# Continuity: prove it, or report a gap

## Problem

Version 0.3.0 took equal bytes or timestamps for the same media. Positions served as identity, order and gap length at once, and no record
could say "unknown". A restart on a 7 s loop lost 7 s without a report, and each fix for one of two indistinguishable histories broke the other.

The requirements were these. (1) Continuity is proven, or viewers get true bounds. (2) What was exact on a feed that does not loop stays
exact without options, including a copy up to 12 s late. (3) A late copy repeats nothing. (4) The estimate in `skipped` stays within
100 ms wherever it was. (5) Only the takeover between a file and a live feed may become a break.

## Design

**Identity and measurement are separate.** A commit names a run and a byte offset, and only those identify bytes. The position remains, as an
estimate. `position_error` sums the uncertainty of every gap before a segment, so the difference between two commits bounds all that lies
between them, however many breaks a viewer has missed. Bounds on each break alone would be lost with that break's commits.

**Pure functions decide.** `update_lock` says where the input has a run and how well that is known, and `limit_lag` how late a copy can still be.
[unknown-lag.md](unknown-lag.md) has their rules. The sections below on gains and failures describe the first version, which had one alignment per lock.

`measure_unproven_gap` bounds a break without a lock, and `classify_transition` applies the signed result at each viewer. `StreamTracker` folds
`update_lock` over the known commits again at each update, because input arrives after the commits that it explains. Only a proof is final.

**The unproven continuation** reconciles requirements 1 to 3. A restart on a copy that is 7 s late and a restart on a 7 s loop deliver the same bytes at
the same times. Both continue at the next byte under a new run. The digests chain, so no decoder needs a keyframe, and the gap begins at 0.

**Files** need no search: the run's offset is the file's, and one seek and one digest decide. The run of a file that begins a stream derives
from its fingerprint and the broadcast ID or the previous stream, so publishers without contact agree on it.

**State.** Publishers save their newest confirmed commit, and seeders the final commits of 64 streams. A seeder answers a viewer's stale
commit with the saved end. A checkpoint expires after 10 minutes unless the broadcast is named: otherwise a rehearsal at noon would remove
the start of the evening's broadcast.

## Where the first proposal was changed

| proposal | built | reason |
| --- | --- | --- |
| Delete timestamps from commits | Kept, for estimates and to suspect a repeat | Arrival times miss requirement 4 by the feeds' offset, and a cold late copy has nothing else. |
| A broadcast ID replaces the timeline | The timeline stays, and a name is optional | Viewers need streams in order. An unnamed file's run needs no ID. |
| Run and offset in the descriptor | In the commit | Only playing needs identity, and every manifest repeats the descriptor. |
| Every unlocked successor omits 750 ms | Not one that is known to have another encoder | The switch cost 2.24 s where one keyframe interval of 2 s is promised. No byte can repeat there. |
| A live feed does not continue a file | It continues at the next byte, with an unknown gap | That needed no code. |

## What each step gained

Simulated, `bench/search_scenarios.py --ranges continuity`, counting scenarios in which a viewer played media twice. The checker and the
generator changed between the groups, so only rows of one group compare. The third row also has a checker that excuses more.

| seeds | change | repeats |
| --- | --- | --- |
| 1001 to 3500 | locks, checkpoints, a whole segment before an unproven takeover, the end of a loop as a test | 14 |
| | a loop is remembered across commits with other cuts | 13 |
| | no new lock on loops of 1.5 s or less; a new keyframe ends a loop | 7 |
| 30001 to 32000 | the period from all commits and from the input itself | 8 |
| 50001 to 52000 | a loop's rules end at a new keyframe; an earlier copy needs a continuous clock | 9 |
| | a guard of 12 s between the sides of a split that have no timestamps | 8 |
| 60001 to 62000 | a successor waits for its first timestamp | 10 |

The last search also had 7 false bounds, 4 needless gaps and 1 unreported loss. The rate of repeats did not fall with the last fixes: each
removed its seeds, and fresh seeds drew other histories.

On real processes, a restart on a 7 s loop went from 7 s unreported to an error of 1 ms. A standby 2.5 s late on a 4 s loop went from 4 s
repeated to 8 s omitted and reported exactly.

## What failed

- A flat guard of 12 s for an ambiguous lock was safe, but outlasted a 32 s clip, so the standby published nothing. It now resumes after the latest match that fits.
- Counting silent input as searched let an earlier copy lock after its end. On a loop it also locked a cut-off standby to an old iteration, so it applies only without a loop.
- "A commit whose digest is new is outside the loop" is wrong for the short segment that a failure leaves. That replaced an ambiguous lock with one an iteration early.
- The nearest repetition of a digest is not the period if commits are missing. A doubled period made an earlier iteration pass for the latest.
- A publisher that had found its feed to be another encoder's began a timeline whose timestamps looked like a late copy, and viewers dropped all of it. It now names the run that it has compared.
- Joining the stream of a viewer's stale commit before reading the checkpoint made a file count as published. The checkpoint comes first.
- Carrying a loop's rules beyond its end made a takeover just after filler omit 13 s. A new keyframe now ends them.
- A real input that begins in a still picture has segments without a timestamp, which the simulator never drew. A copy 8 s late repeated 6.5 s. A successor now waits for its first timestamp.
- The checkpoint is ahead of a recorder by the live delay, so a recording that used to be whole after a restart of all roles lost 2 s. A recent reported commit now wins.
- The code did not shrink. The five matchers had 1,261 lines, and their replacements have about 1,100, plus 130 in `protocol/`. Requirements 2 and 4
  keep the timestamp comparison in `succession.cpp`, and checkpoints, statuses and epoch states are new. `src/publisher` is larger than before.

## Rejected: a tolerance of 12 s wherever the delay is unknown

In this experiment, a successor without a declared delay, a proven lock in its predecessor's epoch or usable timestamps planned its break as for an
ambiguous lock, with `kMaxCopyLag` in place of `kDatingTolerance`. The table counts simulated scenarios of `--ranges continuity`, with one checker.
"Ambiguous" scenarios have a defect that the checker excuses. "Omitted" sums each scenario's skipped segments per viewer, of about 1 s each.

| seeds | tolerance | repeats | false bounds | wide bounds | ambiguous | omitted |
| --- | --- | --- | --- | --- | --- | --- |
| 30001 to 33000 | 750 ms, as built | 10 | 5 | 4 | 107 | 8,852 |
| | 12 s | 9 | 4 | 119 | 56 | 11,142 |
| | 12 s, maximum bound unchanged | 9 | 4 | 4 | 56 | 11,142 |
| 70001 to 71000 | 750 ms, as built | 5 | 1 | 1 | 36 | 2,926 |
| | 12 s | 4 | 0 | 50 | 20 | 3,635 |
| | 12 s, maximum bound unchanged | 4 | 0 | 1 | 20 | 3,635 |

The rule nearly halves the ambiguous scenarios, but omits a quarter more media and leaves 13 repeats where there were 15. Seeds 31884 and 32629 repeat only with it.
Counting excused repeats too, scenarios that violate integrity fall from 133 to 90 of the 4,000, so the trade deserves a second look.
Either publisher may be the late one, so true bounds are 24 s apart, and the checker permits about 15 s if the feeds have no lag. An unchanged
maximum avoids that, but is false if the predecessor was the late one.

Two extensions ran on seeds 30001 to 30350 and on 11 other failing seeds, where the rule alone leaves 8 repeats:

- The same tolerance at a viewer, for every new timeline without timestamps, removed one (31578). In the 350 seeds, violations of recovery rose from 11 to 14.
- Making every new lock on a known loop ambiguous unless the delay is declared removed no further repeat, and omitted 2% more.

The guess that the tolerance of a break causes most remaining repeats was wrong, or the rule's condition misses them. They were not traced. The rule needs a known loop or missing
timestamps, so the next suspect is a loop that no commit has shown yet, whose timestamps and single matches are still trusted.

## Histories that cannot be told apart

- **A delay of whole iterations.** Both standbys get the same bytes at the same times; `UndeclaredDelayOfOneIterationGivesTheSameCommits` shows equal commits.
  Signed RTP sequence numbers would separate them. Both now omit the lag of the latest iteration.
- **Numbers after a restart without state, with an earlier clock.** The publisher's state, seeders and clock equal those of a first start.
- **Numbers in a split.** Each side observes what it would if the other had failed, and then it must publish. A majority rule would stop a match that loses its larger site.
- **A late segment, and the status after a split.** The same commits are played by one viewer and skipped by another, so the status says "late", or speaks for one side.

## The size of `src/publisher`

The goal was under the 5,516 lines of 0.3.0. It has about 6,300, so the goal is missed. Three searches for redundancy found too little to matter:

- `duplicates` with runs of four lines finds only blocks of constants and declarations, and every member has a caller.
- Twenty special cases of the planner, the tracker and the sequencer were switched off one at a time. Thirteen fail a test of `publisher_test` or of the quick succession suites.
- The other seven total about 70 lines. They guard against repeats in rare histories, handle splits, or date cuts that only real MPEG-TS has, and those suites do not cover them. They stay, and were not run against the searches.

A later search for members without a caller, and `duplicates` across all of `src`, found nothing either. The fixes of the last repeats added 51 lines.

Named streams, sites and checkpoints have been added since 0.3.0. A smaller directory needs fewer requirements, such as dropping the exact continuation of an undeclared late copy.

## The last segment beside a standby

The active publisher held its last segment until the standby had reported its own end, for 300 to 550 ms, so that one commit could carry both the media and the end. Simulated viewers with a delay of 550 ms
skipped it. It now publishes the segment at once, and marks the end with an empty one, as it already did beside a late standby. None skips. Holding it only for long segments was rejected by reasoning: the publisher does not know its viewers' delays.
