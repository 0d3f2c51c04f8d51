# Two interrupted writes in a row stopped every later start

Found by an independent test of the operator's tools (`append_after_zeroed_end_blocks_start`). No confirmed revocation
was missing. The fix for zeroed blocks had caused this.

**Cause.** Zeros from a power loss counted as damage once anything followed them, and their repair marker was the last
line of the next write.

**Fix.** They count only once a whole line follows, and the marker is written first. If version 0.2.0 has appended whole
lines after such zeros, the file has the same bytes as a damaged one. It is refused, and the changelog has the upgrade
step.

**Test.** `SavedRevocationFileTest.AcceptsALaterInterruptedWrite`.
