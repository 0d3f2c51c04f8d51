# A viewer that waited at a full pool missed the end of the stream

Found by an independent test of changing links. Of 20 viewers of a file on a pool for 12, the 8 that waited did not exit at
its end, and recorded the next stream.

**Cause.** A viewer selects its first segment only once it has a sender, and a timeline that has not started reaches no end.
By the time the others had left, the last segment was past its deadline, so the viewer started after it.

**Fix.** `MissedEndDetector` records a stream that was open while the viewer had no sender for over 1 s. When that stream ends,
the timeline starts at its last segment. Viewers that outlive a stream are unchanged.

**A shorter wait.** That left out a viewer that was first refused within about 1 s of the end, because the first Welcome alone may come from
a seeder that has missed the end. The detector now also compares that Welcome's clock reading with the signed time of the end.

**Tests.** `FullPoolTest.WaitingViewerFinishesAtTheEndOfTheStream` and `ViewerThatIsRefusedJustBeforeTheEndFinishes`, which were
expected failures before, and `MissedEndDetectorTest`.
