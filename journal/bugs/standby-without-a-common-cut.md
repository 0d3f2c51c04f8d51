# A recent standby lost a keyframe interval

Found by an independent test of the core: `recent_standby_loses_a_keyframe_interval.py`.

**Symptom.** With a keyframe every 10 s, a standby with 3 s of the same feed cost 7 s at its takeover.

**Cause.** Until its first keyframe, a new input is cut elsewhere, and a commit was compared only at the input's own cuts.

**Fix.** Where the timestamps overlap, `search_unit_starts` compares each range of the commit's size that begins and ends at
the start of a table or PES packet. That costs a few more hashes for each commit if the feeds differ.

**Test.** `SuccessionTest.InputThatSharesNoCutYetContinuesAtTheNextByte`.
