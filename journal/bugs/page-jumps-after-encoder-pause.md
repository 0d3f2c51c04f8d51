# The page jumped over media after a pause of the encoder

Found by an independent test (`page_omits_pictures_after_encoder_pause`). 2 s of played segments never showed, and no event said so.

**Cause.** The median of the ingest offsets kept the old live position for seconds, so the player seemed late and sought forward.

**Fix.** A segment that is 0.5 s later than every one of the last 8 s starts the median anew. Comparing with the median instead would do so
at each burst of an uneven input. A stalled element that is then ahead waits for the live position. The jumps that remain, as after a hidden
tab, have the event `jump`.

**Test.** tests/browser/presentation_clock_test.js.
