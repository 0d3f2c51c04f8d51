# A stopped stream was listed as live, and a restart ended its alert

Found by independent tests (`page_opens_finished_match_instead_of_live_one` and `new_seeder_ends_stream_stopped_alert`).

**Symptom.** For 10 minutes after its publishers had exited, a match was listed as live, and the page opened it. One restarted seeder ended `BraidcastStreamStopped`.

**Cause.** One flag meant both "has not ended" and "is live". A new replica reported 0 for an unknown state and an unknown age, and the alert took the minimum.

**Fix.** Lists call a stream live only within 10 s of a segment, and the metric keeps its meaning. A new replica dates its first commit by the stream's clock. Without a commit, it takes
its peers' word that the stream has stopped, so the alert also outlasts a rolling restart. The rule ignores seeders that know nothing yet.

**Cost.** A match is not listed as live while its encoder pauses for over 10 s. A restart of all seeders at once, with no publisher, still forgets the stream.

**Tests.** `SeederReportTest.StoppedStreamIsNotListedAsLiveAndStaysStoppedAcrossRestarts` and monitoring/alerts_test.yml.
