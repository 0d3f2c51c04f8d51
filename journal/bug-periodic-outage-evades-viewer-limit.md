# Viewers with periodic outages were never counted

Found by an independent test of the viewer limit (`periodic_outage_evades_viewer_limit`). Four viewers played on a token
for one while their requests were dropped for 2.7 s of every 4 s.

**Cause.** Each gap was taken for a suspension, and no interval between two gaps was long enough to count.

**Fix.** After two consecutive intervals of at most 10 s, gaps count as activity. A single suspension still does not.

**Cost.** A viewer that really is suspended that often counts during its short suspensions.

**Test.** `ViewerCounterTest.CountsViewersWithPeriodicRequestGaps`.
