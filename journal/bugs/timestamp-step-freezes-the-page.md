# A step of the timestamps by 1 to 10 s froze the page

Found by an independent test (`clients_timestamp_step_omits_pictures`). A step of 8 s cost a freeze of 2 s, 2.7 s of delay and 2.7 s of pictures.

**Cause.** Such a step is no discontinuity, since a slide show has the same bytes. The page's timeline had a hole, and its clock took the long segment for lag.

**Fix.** The page closes a hole in all tracks as far as the program time shows that no time has passed. The decoder continues, so the step needs no keyframe.
Audio that reaches the step before its video waits for the next segment. The script measures no omission, and a freeze of 0.1 s.

**Rejected.** A discontinuity from the publisher. It would need the arrival times, and cuts must depend on the bytes alone for a standby to make the same.

**Open.** For the same reason, the segment's signed duration still includes the step, which shows if that segment is skipped. A playlist without dates keeps the hole.

Backward steps are [another bug](backward-step-freezes-the-page.md).

**Test.** tests/browser/media_timeline_test.js and live_player_test.js.
