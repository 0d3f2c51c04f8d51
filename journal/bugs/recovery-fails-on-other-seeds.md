# Pinned scenarios break `recovery` with other seeds

Found by running pinned simulator tests on other seeds. Most expected failures
are not strict, because any change of the protocol's timing changes which seeds fail.

| pinned test | failing seeds | symptom | expected failure |
| --- | --- | --- | --- |
| `AllViewersResumeAtTheLiveEdgeAfterALongPause` | 4, of 2 to 7 | One of 840 viewers skips the segment ingested as a 5 s pause of the pool ends. | None: [it is fixed](resumed-viewer-loses-priority.md). |
| `AmpleRateFetchesSegmentsWithFewRepairRounds` | 506, 512 and 555, of 501 to 580 | At a live delay of 2 s, one of 9 viewers skips a segment within 10 s of a sender's failure. Two successive segments of over 500 packets exceed what eight small senders deliver in time. | `KnownIssueSeedTest.AmpleRateFromSmallSeeders` |
| `BacklogDoesNotOverflowANarrowLink` | 7036, of 7001 to 7080 | In an earlier trace, the pacing rate was 8.5 Mbit/s on a link of 5.2, and the viewer's own queue doubled its round trip. | `KnownIssueSeedTest.BacklogOverflowsANarrowLink` |
| `LargeSegmentsSurviveFailuresOfAQuarterOfThePool` | 509, of 501 to 524 | Three successive segments of about 600 packets exceed the senders' 5 Mbit/s. | `KnownIssueSeedTest.LargeSegmentsFromSmallSeeders` |
| `PacedLinkTest` at 2 s | 507, 509 and 523, of 501 to 524 | A skip that one failure permits falls within 10 s of the previous one, or a large segment has one repair round. | `KnownIssueSeedTest.RepeatedFailuresAtALiveDelayOfTwoSeconds` |
| `JobsWaitForAPredictedSegment` | 10 of 1 to 16 | The jobs do wait. But one round must repair about 45 packets, and one or two of 20 viewers then still lack one. | `LatePublisherTest.KnownIssueAFewViewersSkipThePredictedSegment` |
| `StalledPublisherDetectsTheEndOfALongCongestion` | 8 of 1 to 12 | Late skips, but no violation. | None: [it is fixed](feed-suspensions-outlast-congestion.md). |

The open cases belong to [few rounds](recovery-with-few-rounds.md) and [a late publisher](late-publisher.md), which list the attempts.
