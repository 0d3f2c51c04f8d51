# A waiting viewer did not report the missed start of a resumed input

**Found by** an independent test of the publishers: `second_stream_start_is_lost_unreported`. The output began at 4 s, with no event.

**Cause.** A second stream over the network continues the first one's timeline. The viewer compared its arrival with that timeline's
origin, and took itself for a late joiner.

**Fix.** Commits name the position after the last gap of 2 s or more. A viewer that was connected before that byte's ingest
accounts from it. The cost is 24 bytes in each commit after such a gap.

**Limit.** A viewer that hears no commit between two such gaps, and has played nothing, accounts from the second.

**Test.** `PlayoutTest.ViewerThatWaitedDuringAPauseOfTheInputReportsFromItsEnd`.
