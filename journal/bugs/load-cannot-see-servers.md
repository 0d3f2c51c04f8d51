# `load` passes runs that break a promise of the servers

Found by a review of the checker. `load` checks neither `replication`, `recovery` nor `live_edge`.

**What failed.** Counting holders by a survey, as `status` makes it. On real processes, with two of four seeders behind a
firewall that blocked only the viewers, the survey found two holders of a segment that all four had stored. `load` would
fail a run that keeps the promise.

**No fix exists** with what viewers receive. A seeder that they cannot reach and a dead one both send nothing, so a run with
three live holders and one with two can give them identical datagrams. The same hides when a seeder failed, and a delay of
all datagrams hides the publisher's true clock. The report therefore has no count for these promises instead of a zero, and
the skips that they cause count against `--max-skip-ratio`. `lab` checks all of them, and `BraidcastTooFewHolders` watches a real pool.

**Test.** `LoadCountTest.KnownIssueSingleHolderIsNoViolation`.
