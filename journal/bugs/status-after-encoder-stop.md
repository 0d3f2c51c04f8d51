# `status` misjudged a pool whose encoder had stopped

Found by an independent test of the operator's tools.

- **The spare capacity was up to 39% too high.** The stream's rate was a segment's size over its ingest time, which for the
  last one includes the wait for more input. It now uses media time.
- **That made the rate up to 8 times too high** if the encoder stopped just after a keyframe, as an independent test of the
  fix showed (`status_overstates_rate_after_encoder_stop`). Such a sample then counted as at least 500 ms.
- **That made the spare capacity up to 6.8 times too high** for an encoder with small keyframes, as the next independent test
  showed (`status_overstates_capacity_after_encoder_stop`). No rule can derive the rate from one short segment, which is all
  that a survey saw. Each seeder now reports the highest mean over the last 3 s of media or any longer period of its window.
  Those periods include one from each keyframe, which has at least the stream's share of keyframes wherever it ends. The seeder
  keeps the value when the window empties, so the default of 4 Mbit/s no longer replaces a higher rate. The cost: a survey's
  Welcome names one member fewer, and the rate errs high, by under 15% for keyframes of up to 12 frames' size. No measurement
  predicts that a variable rate will rise; `--viewer-mbps` is for that.
- **A survey missed the last member while a verdict existed**, found by reading. The verdict replaced the last member of a
  sample that is in list order. The seeder now draws fewer.
- **Healthy seeders were `lagging`** while the last segment left their windows at different moments. A newest segment that is
  over 28 s old is no longer compared.
- **A seeder that restarts without a publisher, in an empty pool, stays `refusing`.** That is unchanged: it cannot tell the
  time between two streams from being cut off with its peers, in which case it would keep viewers from the stream. On real
  processes, a publisher without input sufficed to make it `accepting`, and the runbook now says so.

**Test.** `PoolSurveyTest.MediaRate*`, `FindsTheLastMemberWhileAVerdictExists` and
`EmptySeederLagsOnlyUntilTheNewestSegmentIsAboutToExpire`.
