# A duplicated plain UDP datagram was played twice

Found by the audit, and again by an independent test of the inputs (`udp_duplicate_played_twice`).

**Cause.** An earlier filter was removed, because after a loss it took filler data for duplicates; see
[input-faults.md](../input-faults.md).

**Fix.** `DuplicateFilter` does not ask whether a repeat fits the counters. It discards one only if an intact stream
cannot have it: the datagram has a timestamp, or it has varied media and recurs within 16 packets. In a multiplex of
constant rate, the PCR also identifies repeated tables and null packets. Any other repeat that breaks a counter is a gap.

**Tests.** `IntactInputTest.DuplicatedPlainDatagramsAreDiscarded`, `ConstantRateTest.DuplicatedNullPacketsAreDiscarded`.
The audit's `duplicated_datagrams` uses plain UDP again.
