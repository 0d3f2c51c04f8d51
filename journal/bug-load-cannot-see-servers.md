# `load` passes runs that break a promise of the servers

Found by a review of the checker. `load` checks neither `replication`, `recovery` nor `live_edge`.

**Open.** It has only what viewers receive. That does not show which seeders hold a segment, when one failed, or the
publisher's true clock: a run with three holders and one with a single sufficient holder can look alike. The report
therefore has no count for these promises instead of a zero, and the skips that they cause count against
`--max-skip-ratio`. `lab` checks all of them.

**Test.** `LoadCountTest.KnownIssueSingleHolderIsNoViolation`.
