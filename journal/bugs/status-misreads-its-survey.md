# `status` called current seeders lagging, omitted streams and overstated the capacity

| found by | symptom | cause | fix |
| --- | --- | --- | --- |
| an independent test (`status_calls_current_seeders_lagging`) | With 100 ms segments and 10% loss on the operator's link, 8 of 24 surveys had a `lagging` seeder. | It compared Welcomes that were up to 1.6 s apart. | A seeder lags only behind a segment that was published before its Welcome, by the stream clock in that Welcome. |
| an independent test (`status_omits_streams_on_a_long_round_trip`) | 63 of 64 streams, without a warning | Each page waited for a tick of 200 ms, and the survey ended at a fixed time. | It requests the next page at once, waits up to 10 s more for incomplete lists, and then warns. |
| a trial of the runbook | Room for 50 more viewers where 24 fitted | Without `--stream`, it assumed 4 Mbit/s for named streams. | It uses the live stream with the highest rate. |

**Tests.** `PoolSurveyTest.SeederLagsOnlyBehindSegmentsThatPrecedeItsWelcome`, `PoolSurveyTest.RequestsTheNextPageOfStreamsAtOnceAndCountsIncompleteLists`, `test_status_counts_the_viewers_of_each_stream`.
