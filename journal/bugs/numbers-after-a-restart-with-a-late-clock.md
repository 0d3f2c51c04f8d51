# Segment numbers could repeat or decrease after a restart with a clock that is behind

**Found by** a review of the documents, which stated it as a limit, and by the audit's `clock_regression`.

**Cause.** An epoch began at the wall clock's time, or above the numbers that a seeder knew. If every seeder had restarted and the
clock was behind, neither source had the earlier numbers.

**Fix.** A publisher saves its epoch in `--state-directory` and begins above it (`SavedEpochTest`, `EpochFileTest`).

**Open, with no possible fix.**

- The new publisher may never have seen the earlier epoch, or may have lost its file. If no seeder knows that epoch either, its
  inputs equal those of a first start, so it cannot choose a higher number. Running viewers ignore the lower numbers and send their
  newest commit, and a higher epoch begins about 2 s later.
  `GapReportTest.KnownIssueNumbersDecreaseAfterAllServersRestartWithAClockThatIsBehind` shows it.
- A successor whose clock is behind leaves 180,000 numbers to a predecessor that is cut off, which uses them up in two days. Any
  finite distance has such a limit. A larger one would also put the epochs of quick takeovers ahead of correct clocks, and so cause
  the first case where no clock is wrong.
