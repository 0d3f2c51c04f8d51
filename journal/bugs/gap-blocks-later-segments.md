# A missing segment cost the complete ones that shared its deadline

Found by an independent test of the clients (`segment_after_input_gap_is_skipped_as_late`). After a loss within an encoder's
catch-up, every viewer skipped the rest of that burst as `late`. After an encoder restart, a sixth of them skipped the first new segment.

**Cause.** Segments leave in the order of their numbers, and a missing one was awaited until 15 ms before its own deadline.
That left nothing for later ones with the same deadline. The number that a publisher leaves out at a gap could even be dated after them.

**Fix.** A missing segment is skipped 50 ms before the deadline of a later one that is complete and starts with a keyframe. A number
that is known to be unused is reported before the next segment's release. A short segment can so lose up to 50 ms for its repairs.

**Tests.** `BurstWithGapTest`.
