# Short segments overcommitted a full pool

Found by an independent test of the limits. With 500 kbit/s in segments of 100 ms, a crowd made the 130 earlier viewers skip 28 to 33% for as long as it stayed.

**Cause.** Grants counted only media packets. Statuses and Welcomes took another 17% of the caps, and nobody was shed, because every viewer had its grants.

**Fix.** `OverheadEstimator` measures those bytes, and the ledger grants only the rest. A viewer that keeps skipping behind saturated senders waits. [real-use.md](../real-use.md) has the options.

**Tests.** `SmallSegmentTest`. On real processes, the earlier viewers skip nothing, with 81% of the caps granted and 95% sent.
