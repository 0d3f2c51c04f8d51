# A skip discarded the cues that were still to come

Found by an independent test (`skipped_segment_discards_later_cues`).

**Cause.** Every break dropped the pending cues, which is right only if the encoder's clock has restarted.

**Fix.** They move with the timeline if the timestamps have advanced by at most 10 s, or as much as the program time. A cue within the gap
comes at its end.

**Test.** tests/browser/media_timeline_test.js.
