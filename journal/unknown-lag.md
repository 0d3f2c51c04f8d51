# No repeat for any undeclared delay

## Problem

About one scenario in 250 of `--ranges continuity` repeated media or had a false bound, and the checker excused nine times as many. On real processes, a
standby 2.2 s late on a 2 s loop repeated an iteration without an event. Fixing seeds one by one had not lowered the rate, nor had a flat tolerance
of 12 s ([continuity.md](continuity.md)).

The excuse was wrong. Two histories with equal observations excuse a defect only if no answer is right for both. Omitting 12 s and reporting that
is right for a late copy and for a punctual one.

## Invariant

**A lag is possible until something refutes it, and each decision holds for every possible lag.** Four things narrow the range of 12.75 s in both directions:

| evidence | effect |
| --- | --- |
| A declared delay, which the commit now flags | 750 ms around it. The default of 0 is no declaration. |
| An exact lock | 750 ms around its lag, for that epoch. |
| A comparison without a match | Each commit's search refutes the lags that it has covered. `limit_lag` folds these from the oldest commit on. |
| Regular timestamps | They would show a late copy. The commit flags 12.75 s after any jump or stop, because a successor or viewer may know only that one commit. |

A lock is the set of alignments that no comparison has refuted, as in `RepeatFilter`. It is exact only while there is one. That replaced
`restrict_lock_to_loop`, the loop's period, the evidence "delayed" and "ambiguous", and three rules for the end of a loop. A match near the
expected time is provisional for 25.5 s, so the second iteration revokes a lock from the first. That was the silent repeat.

## What each step gained

Simulated. `--ranges copies` is new: every standby has an undeclared delay of up to 12 s, and on half of the loops it is whole iterations. The checker no
longer excuses any repetition within 12 s.

| step | ranges and seeds | repeats | false bounds |
| --- | --- | --- | --- |
| Before, with the old excuses for 18 more scenarios within 12 s | continuity 900001 to 901000 | 2 | 2 |
| Alignment sets, refuted lags and the two flags | the same | 1 | 0 |
| | copies 1 to 1000 | 5 | 1 |
| A proof covers 12.75 s, not 12 s; a cold break with other timestamps is irregular | continuity 900001 to 901000 | 0 | 0 |
| | copies 1001 to 2500 | 3 | 1 |
| A near match on irregular timestamps needs all later lags refuted | copies 2001 to 3500 | 0 | 0 |
| | continuity 910001 to 911000, fresh | 0 | 0 |

The last run of `copies` had one excused false bound (2073, the one of the row before), one abort in a viewer change of the same step, since fixed, and one false
bound of the checker (3461), which had located a segment in input that arrived after its commit.

## Cost

On seeds 900001 to 901000, viewers skip 15,341 of 94,448 segments, where they skipped 11,977. A takeover or restart on a loop without a declared delay
now omits about 12 s, even if both publishers have one multicast feed. `--feed-delay-ms 0` restores the exact takeover. Violations of `recovery` rose from 44 to 69.
Bounds are 12 s wider wherever timestamps disagree with the clocks, because a copy that seems 6 s late may be 8 s early on a loop of 14 s.

## What failed

- Taking the same input URL for the same delay was rejected by reasoning: a relay or a pipe can return later than it left.
- Publishing the input that had waited for the refutation, as a backlog, put viewers up to 9 s behind, and raised violations of `live_edge` from 10 to 36. It now joins the live edge.
- "A match that precedes an earlier run's shows a loop" fixed one of three seeds. Applying the refuted lags to the lock fixed all three, and that rule went.
- An input that ended during the omission ended the stream "at the next byte", and lost 3 s without a report. The checker does not judge the skips after the last segment of a loop; an old test found it.
- For a loop of under 1 s on plain UDP, passing each datagram's third occurrence left gaps of 2 s, because the second iteration had passed in part. The datagram that begins the count of PATs now restarts the filter.

## Measuring the lag instead of assuming the worst

The cost above was a regression: one multicast feed lost 12 s at a takeover, and 13 tests were relaxed or given a declaration. The proof behind it covers only the bytes of the
transport stream. A publisher observes more, so each item below now yields the same `known_lag` as a declaration, and the rules after it are unchanged.

| evidence | what is signed | the history that it cannot exclude |
| --- | --- | --- |
| The digest of the numbered RTP packet that begins a segment | 4 bytes | A capture that is replayed with its numbers, until it has repeated once in the buffer. |
| The UDP flow: the sender's socket, and the group, or the port in one network namespace of one boot | 4 bytes | A relay that keeps its socket and changes its delay by whole iterations. A running publisher makes the same assumption. |
| Both feeds begin with one segment within 750 ms, from pipes or after 1.5 s of silence | a flag | Both paths come up together, at one byte of different iterations. |
| A takeover within a run dates one byte on both paths | nothing | None beyond those of the earlier lag. |

With a known lag, irregular timestamps no longer overrule the clocks. They had made a restart on a loop "continue at the next byte" with an estimate of 0.

Rejected by reasoning:

- One sender's socket alone. A relay can delay one of its destinations.
- A common first segment at any lag. It would make a late standby exact, but a path that comes up at the first byte of a later iteration gives the same input, and an SRT
  sender in a shell loop always connects there.
- A common first segment without the silence. Two publishers that restart together on a running loop join at the same keyframe of a server's cache, whatever their lags.
  `SimultaneousJoinOfARunningLoopIsNoCommonStart` has that history.
- Sender jitter as a fingerprint of the iteration. It gives a probability, and a delay line need not keep it.
- A narrower maximum where regular timestamps disagree with the clocks. `expect_loop_gives_same_commits` shows a copy that is 12 s early on a loop in its first iteration. It gives
  the same commits, and its loss is within 0.8 s of the maximum. On a common flow, the three tests have their former widths again.

Simulated, seeds 910001 to 911000 of `--ranges continuity`. From the second row on, half of the live feeds are UDP or RTP, and the checker requires exact takeovers and narrow bounds wherever the lag is known.

| step | skipped of about 92,670 | `recovery` | `deadline` | `live_edge` | wrong sums |
| --- | --- | --- | --- | --- | --- |
| Before | 14,556 | 61 | 10 | 12 | 1 |
| The four kinds of evidence | 12,969 | 50 | 11 | 13 | 1 |
| A known lag outweighs irregular timestamps; regular ones stop a viewer from aligning with a late copy; the checker exempts media that the encoder never sent | 12,944 | 38 | 9 | 13 | 0 |

Most of the last fall in `recovery` is the checker's. Of the 38, 26 are on SRT feeds, and all follow a restart of all servers or seeders. On real processes, the standby that is 2.5 s late on a
4 s RTP loop went from 8 s omitted to none, and a restart of 2.8 s on a 7 s loop loses 4 s.

Fresh seeds then found three defects, each now a test of `ContinuitySeedTest`:

| seeds | defect | cause |
| --- | --- | --- |
| continuity 920001 to 921000 | A minimum that was 140 ms too high | Filler matched just before an outage, and an unproven lock kept the input's exact minimum. |
| copies 930001 to 931000 | Four repeats, caused by the new evidence | After a restart of all servers, RTP measured a lag of 10 s. The planner still took the commit for undated, and began a timeline that claimed to be compared. A measured lag now dates a commit. |
| | A maximum of 2 s for 9 s | An early copy whose encoder had restarted passed for another encoder with an equal delay. |

Seeds 940001 to 941000 of `continuity` have no repeat, unreported loss or false bound within 12 s. They have one wrong sum with a wide bound, and one needless gap of 0 to 750 ms. Those of `copies` have
two repeats on SRT feeds, which the earlier code has too. One was a tie: a search pauses at the start of a match that is still arriving, and had then covered exactly the lag that it
refuted. `limit_lag` now needs 250 ms more. The other is an early copy that locks in a loop's first iteration, and is a known issue.

The last run, of seeds 950001 to 951000, has no repeat, unreported loss, false bound or wrong sum within 12 s in `continuity`, and one wide bound. `copies` has one repeat (950062), which the earlier code has too:
a pipe ends a second after a restart of all servers, and a standby that is 8 s late on a loop takes its rest for new media. It also has two wrong sums and three needless gaps, which were not traced.

What remains unknown is a restart on SRT, RTMP or a pipe, and a standby that joins those or unicast UDP during a loop. `UndeclaredDelayOfOneIterationGivesTheSameCommits` is the proof.

## A late standby's first 24 s

A single match outside the dating tolerance was exact if both inputs had the same first byte, or if the stream's timestamps had been regular for the lag plus
12.75 s. The second condition was wrong, as the next section shows.

## The last repeats

All figures are simulated. Each row has a test in `ContinuitySeedTest`, whose scenario breaks a promise with the earlier code.

| seed | defect | cause | change |
| --- | --- | --- | --- |
| 940376 | An iteration omitted without a report, and one repeated | A long regular past says nothing about a loop that has just begun. A restarted standby that was 3 s early on a 5 s loop looked 2 s late. | A match outside the tolerance is exact only once the input covers 12.75 s before the commit. Until then the bytes continue behind a gap from 0. |
| none | An omission that the checker had excused | A standby that was one iteration early had received the loop's timestamp jump, which the stream had not had. | A match after such a jump is tentative. |
| 950062 | 7 s repeated | A restarted primary had seen 1 s of regular timestamps, and its flag vouched for 12.75 s. The late standby, still in the loop, passed for another encoder. | A jump in the successor's own input makes a short run count as irregular. A still picture had the same repeat, which no search had drawn. |
| 930240 | 2.1 s reported as skipped, with nothing missing | The estimate at the end of an input ignored a tentative match. | The match gives the estimate. The bounds stay. |
| 950390 | 1 s lost, and bounds that were too wide | A copy with a known lag of 10 s began a timeline before it had reached its checkpoint. | It waits for that commit's time. An RTP packet dates the commit without any clock, so the takeover is exact. |

The first guess for 940376 was the second row's rule. It did not fix the seed, because that standby's input began exactly at the jump. The second row's first version used the commits' flags, and
missed its own test, because an earlier takeover had set them. It now compares their timestamps. Counting a stop of the timestamps as a jump broke four unit tests whose commits have
no timestamps, so both rules require a commit with one.

The cost is a `gap` event, and no media, if a late standby takes over within 13 s plus its lag of its start. On seeds 950001 to 951000, viewers skip 13,535 segments instead of 13,512 in
`continuity`, and 14,478 instead of 14,479 in `copies`.

What remains of the first row is a standby that is whole iterations early and has seen no jump. It equals a punctual standby, which must be exact. Dropping the primary's proof at such a takeover was
rejected by reasoning: the iteration that the primary would "repeat" is the one that was omitted, so its return completes the encoder's exact bytes
(`TakeoverFromAnEarlyCopyOfALoopCompletesTheEncodersExactBytes`), and the change would replace those by a gap of 12 s.

Another 7,500 seeds of `copies` and 4,500 of `continuity` (from 960001, on three successive versions) then flagged 15 scenarios for a repeat, an unreported loss or a false bound. Seven were defects of the publisher, and each kind has a test:

| seed | cause | change |
| --- | --- | --- |
| 963600, 964184 | Both publishers restarted in a loop, and the first commits were regular only because they were few. | An unproven successor of a short run waits for the next segment's timestamps, and a jump there makes the run irregular. |
| 964931 | Two inputs had equal first bytes 13 s apart. | That proves no lock after a timestamp jump. |
| 965803 | Two feeds of filler returned together after a restart, and passed for a common start. | Only a new timeline has a feed start. The first version withheld it after any unfinished stream, and cost `StandbyContinuesTheBacklogOfItsPredecessor` 5 s. |
| 963108 | A pipe ended before the timestamps of its checkpoint, and its timeline claimed to be compared. | It makes no such claim. |
| 961351 | A restarted epoch published a late copy of a still picture, because it had resumed there before. | That exception needs timestamps that would show a late copy. |
| 965730 | An encoder restarted in media that neither publisher had, and an early copy's maximum trusted the timestamps. | The maximum covers every possible lag. |

The other eight remain, and the checker still counts them:

- In 961011, 961211, 963348 and 967251, the lag is whole iterations, and neither publisher had seen the loop repeat when the standby took over. `LateCopyOfALoopEqualsAPunctualOneUntilEitherPublisherHasSeenItRepeat` has the late case.
  Two of them are on RTP, where different sequence numbers would be a hint. That was rejected by reasoning, because two RTP outputs of one muxer differ in the same way.
- In 960404, two independent encoders overlap by 207 ms after a stall. No byte repeats.
- In 960371, 962085 and 964916, a publisher stepped down while it paced a backlog of a short loop. The checker locates such segments at their latest occurrence, which
  [can be wrong](continuity-checks.md#ground-truth). The logs of the first and the last fit an exact continuation. That was not confirmed for 962085.

Seeds 970001 to 971000 then had one repeat in each range. In 970738 of `continuity`, a late primary restarted on its own flow, so it knew its lag behind its checkpoint and claimed a comparison. The viewers had played
that run further from the early side of a split. A known lag now supports no such claim, and viewers derive it from the flow themselves. In 970495 of `copies`, the simulator gives a process that starts in a still
picture the timestamp of that picture, which a real segmenter has never seen. That is left as it is.

The last run is of fresh seeds 980001 to 981000, at b3d125bf's publisher. It counts scenarios.

| ranges | repeats | unreported losses | false bounds | wrong sums | wide bounds | needless gaps | ambiguous | `recovery` | `live_edge` | `deadline` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `continuity` | 0 | 0 | 0 | 0 | 0 | 1 | 12, all over 12 s late | 35 | 5 | 8 |
| `copies` | 1 | 0 | 1 | 2 | 1 | 1 | 0 | 69 | 26 | 13 |

The repeat and the false bound are both in 980743, a backlog of filler that a pause cut off. The checker places it 4 s late, and so finds 4 s too many missing before it and 4 s repeated after it. By the feeds'
delays, the stream has 0 to 12 s, a reported gap of 2 s, and then everything from 14 s on. One wrong sum (980380) is of the kind below. In the other (980786), a viewer changes to a late copy after an encoder restart and a partition, and reports 1 s for 3 s within true bounds. That is open.

The two wrong sums of seeds 950001 to 951000 of `copies` (950619 and 950863) have one cause. After a restart of all servers, a late primary begins a timeline, and viewers report its lag as skipped by the deadline. The early standby
then takes over, and its flow gives true bounds below that sum. The reports were due before that evidence. Widening the bounds to include the sum would satisfy the checker and tell the user less,
so the skips now have `is_estimate` instead, and the checker still counts both seeds.

## Histories that cannot be told apart

`AmbiguitiesOfTheCheckerGiveTheSameCommits` has the checker's two excuses. In each, one history requires the answer that is wrong in the other.

## Not fixed

Of the violations on seeds 900001 to 901000, 14 of `recovery` and 19 of `deadline` were traced.

| promise | cause |
| --- | --- |
| `recovery` | All 14 follow a restart of all servers. In ten, the viewer or the publisher omits a possible repeat. In three, a file without state starts over and viewers drop what they have played. In one, the encoder itself lost the media. The promise has no exemption for these. |
| `deadline` | Eight were the backlog above. In two, the estimate takes a restart for a late copy, so an omitted segment has only the `gap`. In three, a viewer waits for the later copy of a split and reports late. Two were skips of 1 ms or less between consecutive bytes. |
| `live_edge` | A successor that catches up signs later ingest times, by design. |

`src/publisher` did not shrink: the tracker's state for each path replaced the rules that went.

On seeds 950001 to 951000, the later violations have the same causes. No change of the product followed from them.

| promise | scenarios | cause |
| --- | --- | --- |
| `recovery` | 44 | All have a restart of all servers or seeders. 42 also have a loop, a still picture, filler or an encoder restart. In those that were traced, the publisher or the viewer omits a possible repeat, or a loop that has not yet repeated passes for a late copy. |
| `live_edge` | 16 | Each follows a takeover or a restart whose input had waited, and which signs later ingest times to catch up instead of losing that media. |
| `deadline` | 6 | In three, a viewer reports late after a split. In one, it does so after two restarts. In one, the simulation ends during a backlog, and the untraced one has a backlog too. |
