# A viewer kept slow senders beside idle seeders

**Found by** an independent test of recovery: `viewer_keeps_slow_senders_beside_idle_seeders`. With its four paths at
800 kbit/s each, a viewer skipped for 20 s and more.

**Cause.** Every burst's arrival rate counted as the home link's, and nothing made a viewer on a slow link change senders.

**Fix.** All paths cross the home link, so a path that stays slow while another is twice as fast has its own bottleneck. Its
sender is replaced, and the model of the link starts again without it. If the link seems slower than the stream, the viewer
adds a sender as a trial, with exponential backoff, and never in a saturated pool.

**What failed** (simulated).
- Waiting for the capacity estimate, and for a slow burst after the trial's fast ones, cost 1.5 skips per viewer under jitter.
- Counting trains as slow bursts reset the model beside TCP flows in a short queue: 3.6 TCP shares per sender, against 1.7.

**Cost.** A viewer whose home link is really too slow changes one more sender about every 32 s.

**Open.** Finding the cause takes 2 to 3 s. Paths of 300 kbit/s, or a simultaneous step to 10% loss and 270 ms, still cost up to
three segments per viewer on average. Starting the trial at the first slow path, instead of at half of them, gave 12 skips against 20 in
nine simulations at 200 to 500 kbit/s, and 7 if that path also resets the link model. Neither removes the skips, and neither was kept.

**Tests.** `PathBottleneckDetectorTest`, `LinkChangeTest.SendersWithSlowPathsAreReplaced` and `TrialsOfOtherSeeders*`.
