# Two publishers that began a stream together repeated or omitted media

Found by an independent test of the core (`simultaneous_first_epochs_repeat_or_omit_media`). A distant primary began its epoch within a round trip
after the standby's wait had expired. Viewers played a segment twice, and reported a skip that had not happened.

**Cause.** Each began a timeline, and the standby published its backlog before it stepped down. Viewers relate timelines by ingest times, which
that backlog had shifted.

**Fix.** A publisher that learns of such a timeline before its own first commit begins another epoch, and continues it by content. With another
input it still starts at its first byte. The seeders cannot date the passed epoch, so the wall clocks do if they agree within 1 s.

**Cost.** The primary sends its open segment twice.

**Tests.** `SuccessionTest.SimultaneousFirstEpochsPlayEachFrameOnce` and `PrimaryThatBeginsTogetherWithAFallbackPublishesAllOfItsInput`.
