# A missed stream had no skip after a restart of the seeders

Found by an independent test (`missed_stream_has_no_skip_after_pool_restart`).

**Symptom.** A viewer missed a whole stream of 6 s, and the seeders restarted. It emitted a `gap` of exactly 6 s, but no `skipped` event.

**Cause.** Restarted seeders have no commit, so the viewer first heard of the next stream's open segment, and moved its cursor to that timeline. The end that the first commit then named seemed to precede the cursor.

**Fix.** While nothing of the next stream is played or reported, such an end returns the cursor to the last one.

**Test.** `TwoStreamTest.ReportsMissedStreamsAfterTheNextOneHasBeenAnnounced`.
