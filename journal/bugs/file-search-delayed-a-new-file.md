# The search of a new file took over a minute

Found by an independent test of the takeover fixes: `file_search_delays_new_file.py`. The fix for joined files had caused it.

**Symptom.** After a stream without an end, a publisher on another file of 30 minutes published nothing for 85 s.

**Cause.** The search requests the distance to its target. Beyond the target, that was one frame, so the reader was paced
after every segment.

**Fix.** It requests 8 s at a time there. Such a request can end well beyond a match, which evicts the match from the
buffer. The search then reads the file again, exactly up to the match. The script's file starts after 3.2 s.

**Cost.** One more pass for a match within 8 s of a timestamp discontinuity or of the file's start.

**Tests.** `SuccessionTest.SearchOfALongUnrelatedFileIsUnpaced` and `ReadAheadOfASearchIsNotPublishedInABurst`. The simulated
reader had hidden both faults, because it asked for a new request after every frame.
