# Three wrong skip sums between two broadcasts

Found by the last independent test, on 6375f4cf. In each, the `gap` event's bounds are true and no byte is wrong. No fix was attempted, because none could have had a tester before the release.

| script | reported, of missed | runs | 10a39a90 | cause, by reading |
| --- | --- | --- | --- | --- |
| `final_outage_across_takeover_omits_rest_of_broadcast` | 2 s of 13 | 3 of 3 | 5 s | The next broadcast names a last number in an epoch that the viewer has never seen. |
| `final_pause_between_broadcasts_counts_as_skipped` | 32 s of 12 | 19 of 20, and none without `--emulate-link` | The same | The next broadcast's first descriptor arrives before a commit with its ID, so the distance is the elapsed time. |
| `final_short_first_segment_shrinks_recorder_estimate` | 16 s of 22 | 5 of 5 | Nothing | The mean segment duration of 4a0b0ea4 includes a partial first segment. |

The third is a cost of that mean. The target duration, which it replaced, was exact here, and gave 21 s for 12.6 s with keyframes 0.6 s apart. That error was larger, so the mean stays.

**Tests.** The expected failures `StreamBoundaryTest.KnownIssueOutageAcrossATakeoverOmitsTheRestOfTheBroadcast` and `ResumedRecordingTest.KnownIssueShortFirstSegmentLowersTheEstimate`. The second bug has none.
