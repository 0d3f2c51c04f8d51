# A seeder that joined after the publisher had exited got no copies

An independent test saw it once, and a simulated test reproduced it.

**Symptom.** The new seeder had the stream in its catalog and no segment, so a pool with three live seeders had two holders.

**Cause.** A replica learns of members from its publisher, or from peers that know it as a former member. A new seeder has neither.

**Fix.** Its reports say that it needs members, and it fetches from the signed records with which its peers answer.

**Cost.** It has no record of its own, so its peers still do not count it as a holder. A pool without `--peers` has no such exchange.

**Tests.** `SeederReportTest.SeederThatJoinsAfterThePublisherHasExitedFetchesTheWindow`.
