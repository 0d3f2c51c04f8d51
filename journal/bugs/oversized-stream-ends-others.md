# An oversized stream ended the other new streams

Found by an independent test (`oversized_stream_ends_other_new_streams`).

**Symptom.** Three streams of 4 Mbit/s were refused, and then the one of 50 Mbit/s that could never fit.

**Cause.** The seeder refused the new stream with the latest lease until the rest fitted. A publisher gets its lease when it starts, which may be long before its encoder does.

**Fix.** Streams are added in order, and the first that does not fit beside its predecessors is refused. New streams are ordered by the signed start of their media, so all seeders agree.

**Cost.** A publisher with an early clock precedes the others that are in their first 10 s.

**Tests.** `StreamAdmissionTest.OversizedStreamEndsNoOtherNewStream` and `StreamBudgetTest`.
