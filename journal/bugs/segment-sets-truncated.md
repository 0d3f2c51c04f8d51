# A window with many gaps was not restored

Found by an independent test of the pool (`window_with_many_gaps_is_not_restored`). After a restart of all seeders, only the
newest 16 segments got holders.

**Cause.** A segment set had 16 ranges and dropped the rest, and each gap of the input leaves a number unused.

**Fix.** Sets are bit masks within the same 193 bytes, and a seeder warns if they ever overflow. The acknowledgements had the
same fault: in a backlog of over 64 numbers, the newest displaced the one that the publisher awaited. A seeder now defers
those that would.

**Not changed.** A seeder restores at most three stored segments whose commits it has missed and no peer announces. More would also
restore discarded segments.

**Tests.** `SegmentSetTest`, `UnfedClientTest.AcknowledgesTheOldestSegmentOfALongBacklog`.
