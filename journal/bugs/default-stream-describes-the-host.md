# The default stream described the host after its end, and where it was absent

Found by independent tests (`operator_status_refuses_seeders_after_default_stream`, `operator_status_misses_seeders_without_default_stream` and `operator_seeder_unhealthy_between_streams`) and two of their leads.

**Symptom.** After the default stream had ended or its publisher had got SIGTERM, seeders were unhealthy or `refusing`. In a mixed pool, `status` omitted seeders or called them `lagging`. Beside named streams, an outage of the default stream raised no critical alert.

**Cause.** [The first fix](health-describes-one-replica.md) covered only a default stream that had never run. Health, the survey and three alerts still treated that stream differently from the named ones.

**Fix.**

- Health considers only streams that have a publisher or new segments, whatever their names. Without one, a seeder with `--peers` needs only a peer.
- `status` always asks the host and follows its peers. A Welcome can lower the host's spare rate only while its stream is live there, and only a seeder that carries the stream can lag.
- The alerts for single streams cover every stream of a pool that has named ones.

A seeder without `--peers` stays unhealthy after its publisher has stopped an unfinished stream. Counting it as healthy if the input had paused was considered: a site that is cut off in a pause would then stay in the bootstrap records for good.

**Cost.** A site with `--peers` that is cut off from the default stream counts as healthy from 10 s after its last segment, as it did for named streams. A survey sends one query with each Hello.

**Tests.** `SeederReportTest.SeedersWithPeersAreHealthyAfterTheDefaultStreamHasEndedOrStopped`, `PoolSurveyTest.HostDescribesASeederWhoseDefaultStreamIsAbsentEndedOrStopped`, and "the default stream stops" in monitoring/alerts_test.yml.
