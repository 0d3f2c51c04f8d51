# The checker excused viewers that played nothing

Both cases were documented limits of the checker.

**A `max_skip_ratio` of 0.5 or more permitted viewers that never started,** also in `shared_bottleneck`, whose pool has spare capacity.
`expects_refusals` now defaults to `false`. Removing the rule outright would fail the `overload.toml` of both releases, which lacks that key.
The default therefore stays `true` for that form alone: a group with such a limit that joins after all earlier groups and takes the audience
beyond the caps. Any other stored scenario opens, and fails if a viewer never starts.

**A viewer that sent but received nothing counted as cut off,** so it owed no skip report. The checker now decides that from the faults: once an
epoch has published for 20 s in which the viewer had none, the viewer must know of it. A shed viewer may hear nothing for that long.
`load` has no faults, so there the plays of its other viewers are the evidence.

**Tests.** `test_high_skip_limit_does_not_permit_unstarted_viewers`, `OnlyTheExcessAudienceOfAnOverloadExpectsRefusalsByDefault`,
`ViewerThatReceivesNothingWhileOthersPlayViolatesDeadline` and `ViewerThatReceivesNothingIsCutOffOnlyByAFault`.
