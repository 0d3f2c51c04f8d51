# A takeover before the first commit dropped the start of the stream

Found by an independent test of the standby: `takeover_at_start_loses_media_unreported.py`.

**Symptom.** The output began at the second keyframe, 4 s into the stream, with no report.

**Cause.** Without a predecessor, a network input was published only from the start of the epoch, in case the other
publisher had published the rest.

**Fix.** If no seeder knows a commit, the timeline begins with the oldest buffered input. What is too old by then keeps its
positions, so viewers report it.

**Cost.** A publisher whose feed started before its seeders begins with a backlog of up to 3 s.

**Test.** `SuccessionTest.TakeoverBeforeTheFirstCommitLosesNothing`.
