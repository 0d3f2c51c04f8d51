# The viewer count of `status` fluctuates with unequal segments

Found by `tests/e2e/measure_audience_accuracy.py`, which compares `status` and `audience-report` with the events of 75 viewers and two browsers in a full pool under faults. All figures are of real processes.

**The report agreed** in three runs: 77 of 77 sessions, and each session without playback. The largest differences were 8,923 against 8,921 played segments, and 510 against 512 skipped ones. Both browsers' figures were exact.

**`status` did not.** The streams with keyframes every 2 and 4 s were steady. That with one every 0.48 s showed 21 to 25 viewers for about 23. The sum was off by over 2% in 7 of 10 samples, and by at most 3 of 62.

**Cause.** The count is the segments reported in 6 s, times their mean duration. That stream has twelve segments of 960 ms and one of 480 ms, so the window holds six or seven. Viewers with one live delay all report at the same moment.

**Not kept.** Samples every 100 ms with a Hann window. With equal segments of 250 to 1,920 ms, a unit test's error stayed under 5%. In the real run, only 2 of 10 samples were off by over 2%, but the worst rose to 4 of 67:
the window's effective length is 3 s, so a short segment weighs twice as much. The guess that the segments were equal was wrong.

**What stands in the way.** A report has a count and no duration, and the seeder does not know which segment it is for. An exact count needs a new field from the viewers, or a longer window, which would delay the alerts.

**Test.** `AudienceMeterTest.KnownIssueCountIsSteadyWithUnequalSegments`.
