# The checker exempted skips that no bound proved

Found by an independent review of the checker's [bounds for a late publisher](late-publisher.md). Runs passed although they broke `recovery`.

| cause | fix | test |
| --- | --- | --- |
| A shortage of the pool exempted every viewer, even if it concerned only distant ones or a single delivery (`pool_proof_exempts_near_viewers`). | It exempts nobody. It labels as `impossible` the violations of viewers whose packets had to leave within the overloaded period. | `PoolShortageAfterAnOutageExemptsNoViewer`, `PoolShortageOfDistantViewersProvesNothingForNearOnes` |
| The clock's uncertainty followed the present round trip, but a viewer keeps the bound of its shortest (`round_trip_bound_exempts_played_segment`). | It follows the shortest so far. | `ClockUncertaintyIsThatOfTheShortestEarlierRoundTrip` |
| Copies against loss showed a probability of under one half, not impossibility. | The checker and the audit count only the mean loss. | `LossProlongsTheTransferOnlyByItsMean` |

**Cost.** A run fails even if only as many viewers skip as the pool's shortage requires. The skip of a segment with 400 ms left, at 300 ms and 10% loss,
is a violation again: the expected failure `KnownIssueSegmentWithoutARepairRoundIsSkipped`.
