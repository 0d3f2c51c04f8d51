# A duplicated plain UDP datagram of only tables was played twice

An independent test of the input fixes saw 376 bytes played twice in two runs with random faults. It had no script. A
unit test that duplicates a datagram of only the PAT and PMT gave that result.

**Cause.** Such a datagram has neither a timestamp nor media, so `DuplicateFilter` passed it. MPEG-TS allows a packet to
be sent twice, so the counters showed nothing either.

**Fix.** The filter discards a repeat of a PID's latest datagram if that PID's counter has just advanced twice. This
exempts muxers with constant counters and those that send every table twice. A muxer that counts from 0 for each chunk
repeats the counter 0 after 17 tables, so a repeat of 0 is discarded only if it follows at once. Otherwise it is a gap,
unless a keyframe follows as it does at the start of a chunk.

**What failed on the way.** The filter first looked only at a datagram's first packet. Tables after null packets then
became a gap, although the PCR had repaired them before. The audit's `duplicated_datagrams` showed it.

**What remains.** A duplicate of the first tables, of tables with constant counters, or of the counter 0 with a keyframe
after it equals an intact stream.

**Tests.** `IntactInputTest.DuplicatedDatagramOfOnlyTablesIsNeverPlayed`, `DuplicatedTablesAfterANullPacketAreDiscarded` and
`DatagramOfOnlyTablesMayRecurWithRestartedOrConstantCounters`.
