# An input gap discarded what a joining viewer had fetched

Found by an independent test of the operator tools (`input_gap_discards_buffer_of_joining_viewer`). With a live delay of 20 s,
a gap of 2 s before the viewer's first play delayed its start by 18 s. 0.2.0 did not have this fault.

**Cause.** A viewer that has waited through a pause of the input reports from the resumption. That rule took every viewer that had
played nothing for one that had waited, so its earlier segments counted as passed.

**Fix.** The reports do not begin at an origin while a published segment before it can still be played.

**Test.** `JoinBeforeGapTest`.
