# Viewers with periodic outages were never counted

Found by an independent test of the viewer limit (`periodic_outage_evades_viewer_limit`). Four viewers played on a token
for one while their requests were dropped for 2.7 s of every 4 s.

**Cause.** Each gap was taken for a suspension, and no interval between two gaps was long enough to count.

**Fix.** After two consecutive intervals of at most 10 s, gaps count as activity. A single suspension still does not.

That first ended a token's only viewer after its third suspension, if another had played during it
(`third_suspension_ends_only_viewer`). A gap therefore does not count if a steady viewer has left before its end.

**Cost.** Two viewers that both are suspended that often, in turns, count together. They send the same requests as two that play.

**Test.** `ViewerCounterTest.CountsViewersWithPeriodicRequestGaps` and `RepeatedSuspensionsDoNotCountAgainstAViewerThatHasLeft`.
