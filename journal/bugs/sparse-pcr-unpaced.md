# A file with one PCR in each chunk was not paced

Found by an independent test of the inputs: `file_with_sparse_pcr_unpaced.py`.

**Symptom.** 12 s were played within 2.2 s.

**Cause.** Next to a reset of the continuity counters, each PCR step of 2 s counted as a discontinuity, which takes no time.

**Fix.** `PacingClock` continues by the frames' timestamps once a PCR is 200 ms overdue. It has no cost for other streams.

**Test.** `PacerTest.PacesChunksThatHaveOnePcrEach`.
