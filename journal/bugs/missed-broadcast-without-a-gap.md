# A missed broadcast without an end left no gap

Found by an independent test (`missed_interrupted_broadcast_has_no_gap`).

**Symptom.** A viewer played the end of one broadcast, missed a live one that was stopped by SIGTERM, and continued with the third. It emitted no `gap`, although 6 s had been published in between.

**Cause.** A commit's history names only a stream that has ended. `classify_next_stream` took an empty history after a played end for proof that nothing lay in between.

**Fix.** Only a history that leads back to the played stream proves that. Otherwise the gap has no maximum.

**Cost.** A stream that follows a restart of all servers without state, or a new stream key, may have such a gap although nothing is missing. The missed broadcast's length is unknown, so it has no `skipped` event.

**Test.** `TwoStreamTest.GapIsUnknownUnlessTheNextStreamNamesThePlayedEnd`.
