# A recorder that restarted with a longer live delay played what it had reported as skipped

Found by an independent test of the clients (`restarted_recorder_plays_reported_skips`). Ten numbers had both events.

**Cause.** `RecordingEnd::has_passed` ignored the skips that follow the last recorded segment.

**Fix.** A segment that those skips cover in full has passed too. One that they cover in part is recorded, so that no loss goes unreported.

**Cost.** The recording lacks media that the second run could have fetched.

**Test.** `RecordingEndTest.PassesTheSegmentsThatItsSkipsCoverInFull`.
