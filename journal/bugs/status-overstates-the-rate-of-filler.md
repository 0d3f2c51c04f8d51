# `status` overstated the rate of a stream with null packets

Found by an independent test of the operator's tools. After 30 s of null packets in a 1 Mbit/s multiplex, it showed 1,252 Mbit/s, and every
seeder of an idle pool as `refusing`. So did the first 5 s of a stream with 0.2 frames per second.

**Cause.** A segment without a frame has a duration of 1 ms, so its bytes counted and its time did not.

**Fix.** The rate omits such segments. Their ingest time would not do, because a network input releases its filler in one burst.

**Cost.** The rate of such a slide show is 0 until its second frame, and too low for about 3 s after that.

**Test.** `PoolSurveyTest.MediaRateExcludesSegmentsWithoutAFrame`.
