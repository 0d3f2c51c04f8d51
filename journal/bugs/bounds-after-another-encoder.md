# The bounds after a change of encoder relied on a comparison of bytes

Found by a review of the proofs, and by the audit scenario `declared_independent_encoders`.

**Symptoms.** After a takeover by a faster backup encoder without a declared delay, the gap's maximum was too low by that lead. With declared delays, it was 13 s too high in 5 of 8 takeovers.

**Cause.** Both had one cause. The successor narrowed the range of lags by the input in which it had not found the stream's bytes. Another encoder has them at no lag, so 13 s of input "proved" an equal delay,
and less input "contradicted" a declared one.

**Fix.** If nothing of the predecessor's epoch has matched and the timestamps do not fit a copy, the declaration alone decides. Without one, the maximum allows for a lead of 12.75 s.

**Cost.** A takeover between undeclared encoders always has that maximum. The checker now permits it, where it did only for under 16 s of input. `PunctualAndFasterBackupEncodersHaveEqualInputsAndNeedWideBounds` has the two histories that require it. One of 600 search scenarios changed.

**Not fixed.** A slower undeclared encoder repeats pictures. No bounds describe that, and avoiding it would omit 12 s at every takeover between encoders, where the promise is one keyframe interval.

**Tests.** `SuccessionTest.BoundsCoverTheUndeclaredDelayOfAnotherEncoder`, `DeclaredDelayOfAnotherEncoderKeepsTheBoundsNarrow` and `EqualHistoriesTest.KnownIssueSlowerBackupEncoderRepeatsPictures`, which has the two histories.
