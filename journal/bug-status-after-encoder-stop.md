# `status` misjudged a pool whose encoder had stopped

Found by an independent test of the operator's tools.

- **The spare capacity was up to 39% too high.** The stream's rate was a segment's size over its ingest time, which for the
  last one includes the wait for more input. It now uses media time.
- **That made the rate up to 8 times too high** if the encoder stopped just after a keyframe, as an independent test of the
  fix showed (`status_overstates_rate_after_encoder_stop`). A sample that starts with a keyframe now counts as at least
  500 ms, like a segment in the viewer's estimate. It remains an estimate from one segment, and is too low for a stream of
  keyframes only that stops early in a segment.
- **Healthy seeders were `lagging`** while the last segment left their windows at different moments. A newest segment that is
  over 28 s old is no longer compared.
- **A seeder that restarts without a publisher, in an empty pool, stays `refusing`.** That is unchanged: it cannot tell the
  time between two streams from being cut off with its peers, in which case it would keep viewers from the stream. On real
  processes, a publisher without input sufficed to make it `accepting`, and the runbook now says so.

**Test.** `PoolSurveyTest.MediaRate*` and `EmptySeederLagsOnlyUntilTheNewestSegmentIsAboutToExpire`.
