# One small seeder ended a publisher after an outage

Found by an independent test (`publisher_exits_after_outage_with_a_small_seeder`).

**Symptom.** Five seeders carried the stream. After an outage of 4 s, the publisher had exited with the sixth one's refusal.

**Cause.** One refusal started a timer that only a grant stopped, and the outage supplied both the time and the shortage of seeders.

**Fix.** The publisher exits only on a refusal that ends 2 s of uninterrupted refusals during a shortage. That alone would still end a publisher that reaches only the small seeder, so a
seeder also grants the lease while three peers report that they carry the stream.

**Cost.** The publisher no longer logs a small seeder's refusal. The seeder's log and `BraidcastStreamRefused` show it.

**Tests.** `StreamAdmissionTest.RefusalOfOneSeederEndsNoPublisherInAnOutage`.
