# Short segments masked the audience alert

Found by an independent test (`operator_short_segments_mask_audience_alert`): 40 of 48 viewers were killed, and `BraidcastAudienceDropped` did not fire, because the other 8 played segments of 100 ms.

**Cause.** The rule took played segments per second for viewers.

**Fix.** It sums `braidcast_seeder_stream_viewers`, which accounts for each stream's segment duration. That gauge also counts viewers that skip, for whom `BraidcastViewersSkipping` fires.

**Test.** "the default stream stops and loses its audience" in monitoring/alerts_test.yml. The rule's earlier tests now supply the same audiences as that gauge.
