# A new replica never used a relay

Found by independent tests (`new_stream_is_not_relayed` and `seeder_without_any_segment_is_healthy`).

**Symptom.** A publisher that reached two of six seeders published nothing. An added seeder that could not reach the publisher had no segment after 20 s.

**Cause.** A replica relayed only with an epoch and members of its stream, and both come from the publisher.

**Fix.** After 1 s without an answer, it relays through the seeders that the host knows from the catalog's comparisons. The first version also relayed the default stream
through seeders with another `--publisher`, and so registered with their publisher. Those are now left out.

**Cost.** A stream whose publishers have exited costs each seeder four more small messages a second until it leaves the catalog. So does an idle default stream in a pool with `--peers`.

**Tests.** `SeederReportTest.NewStreamStartsThroughRelays` and `SeederThatNeverReachesThePublisherFetchesFromItsPeers`.
