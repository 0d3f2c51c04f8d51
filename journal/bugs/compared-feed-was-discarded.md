# A new feed lost the media that waited for its comparison

Found by an independent test of the takeover fixes: `restart_of_all_servers_discards_new_feed.py`.

**Symptom.** All servers and the encoder restarted 6.5 s into a stream. The new feed lost its first 4 s, and `publish` exited with 1.

**Cause.** A restarted pool knows only the newest commit. A feed with earlier timestamps may be a late copy, so it waited until
it reached that commit. Its first segments were past their deadlines by then.

**Fix.** If the wait has cost a deadline, it is added to the ingest times. The addition shrinks by a third of the media time, so
the backlog is published at 1.5 times real time. Without the wait, a late copy would repeat media.

**Cost.** Such a feed starts up to 12 s late, and has a rate that is higher by half for twice that time.

**Test.** `SuccessionTest.FeedThatWaitsForItsComparisonWithARestartedPoolLosesNothing`.
