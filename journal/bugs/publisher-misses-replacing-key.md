# A publisher without its bootstrap seeders never learned a replacing key

Found by an independent test (`replaced_key_publisher_never_takes_over`).

**Symptom.** The old publisher could not verify its successor's epoch. It did not step down, and the stream stopped when the successor failed.

**Cause.** Only a LeaseReply has the new certificate, and only the configured seeders were asked.

**Fix.** After 2 s without a grant, the publisher also asks two registered seeders. This needs no new message, so it works with seeders of 0.4.0.

**Cost.** Two requests a second in that state.

**Tests.** `KeyReplacementTest.PublisherLearnsOfTheReplacementWithoutItsBootstrapSeeders`.
