# A standby matched another iteration of a looped live feed

Found by an independent fault test on real processes. A standby was restarted on a feed whose bytes repeat every 5.8 or 10 s, and took
over 9 to 16 s later. In 9 of 12 runs, viewers lost 10 to 11.6 s and reported at most 1 s. The other three reported a false skip of 1 ms.

**Cause.** `CommitLocator` searches for the oldest commit first, and a segment arrives before its own commit. The first segment therefore
matched an earlier iteration, and every later match followed from that one. The standby waited like a later copy or, beyond 12 s, took its
feed for another.

A review found the converse, in 2 of 2 runs with UDP and RTP. After a loss of 100 ms in the standby's feed, the damaged segment's commit
matched the previous iteration in the buffer, and a takeover 3 s later repeated media.

**Fix.** `select_closest_iteration` moves the first match to the commit with the same digest whose publication was closest to the
arrival of the bytes. It stops once no further commit can be closer, because a later stall or pause looks like another iteration. An input
that began at the same byte as the active publisher's keeps its match. A commit that follows the anchor without a signed gap never
matches input before the anchor. All 14 runs then pass.

**Cost.** Simulated, with 2,000 random plans of the succession property test per row, and loops of 1 to 12 s. No plan that was exact
loses media, and 1,000 plans per row without a loop have unchanged logs.

| plans | become exact | were exact, and repeat iterations |
| --- | --- | --- |
| successors start after 14 to 32 s, live feeds lag by under 0.3 s | 450 | 0 |
| the same with lags of up to 6 s | 323 | 30 |
| successors start within 10 s, lags of up to 6 s | 38 | 24 |

**Tests.** `SuccessionTest.StandbyThatJoinsALoopedFeedContinuesInTheSameIteration` and `LaterCopyOfAWholeLoopedFeedKeepsItsIteration`;
`CommitLocatorTest.BacklogOfALoopedFeedKeepsItsIteration` and `DamagedSegmentOfALoopedFeedKeepsItsIteration`.

**Regression.** A second independent test on real processes interrupted one publisher's feed for over one iteration. Its later takeover
cost an iteration without a report. The timestamps measure such an outage without its whole iterations, so the input matched at its
old offset, like a later copy. Matches with input before the anchor, now excluded, had corrected that by chance in loops of 3 and 6 s.

The first match after a gap whose arrival times exceed its positions by over 1 s now selects the closest iteration again
(`follows_understated_gap`). A stall without a gap does not, because a backlog may follow. All runs with such an outage of one RTP or
UDP feed then played every byte. The tests are `CommitLocatorTest.InputOutageOfOverOneIterationKeepsTheLiveIteration` and
`InputStallOfOverOneIterationMakesALaterCopy`.

**Open.** Lags that differ by a whole iteration give a publisher that joins the same bytes at the same times.

- Feeds that are over half an iteration apart repeat or omit whole iterations
  (`SuccessionTest.KnownIssueStandbyThatJoinsALoopedFeedOneIterationLateRepeatsIt`).
- A publisher that has received no segment while the stream was running may take the next iteration for a later copy, and nobody reports the
  omitted one (`KnownIssueRestartOnALoopedFeedOmitsAnIterationWithoutAReport`).
- An outage of all feeds for over one iteration is reported without its whole iterations.
- An input that begins about 0.1 s before an iteration's start can still cost up to 2 s at a takeover, with a report.
- After an SRT sender has reconnected, the input may resume at the next byte of a later iteration, without a gap. The standby then lags
  by whole iterations.
