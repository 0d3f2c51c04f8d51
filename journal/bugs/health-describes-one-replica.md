# Health described one replica instead of the host

Found by independent tests (`seeder_without_any_segment_is_healthy` and `idle_default_stream_hides_pool_capacity`).

**Symptom.** A seeder without any segment of the running stream was healthy. Seeders that served a named stream were unhealthy and `refusing` because no default stream ran.

**Cause.** The statistics were the default replica's whenever it existed. Without one, no registered replica meant that no stream ran.

**Fix.** `Seeder::describe_host` first looks for a stream that peers report as live and that this seeder has not caught up with, then for one that it serves. `status` takes the host's answer
when the default stream has no segment. Requiring every stream to be current was rejected, because one faulty publisher would take all seeders out of the bootstrap records.

**Cost.** None.

**Tests.** `SeederReportTest.IdleDefaultStreamDoesNotMakeASeederUnhealthy`, `SeederThatRefusesTheOnlyStreamDoesNotAcceptViewers` and `SeederThatNeverReachesThePublisherFetchesFromItsPeers`.
