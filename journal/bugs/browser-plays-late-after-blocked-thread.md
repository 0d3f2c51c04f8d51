# The browser played segments late after a dialog

Found by an independent test of the pages (`browser_plays_late_after_blocked_page_thread`). Eleven were `played` at once
and then discarded, with no skip.

**Cause.** Only the worker checked deadlines, and its messages then waited for the page's thread.

**Fix.** The page skips a segment that has waited over 500 ms, after which its picture would be late, and resumes at a
keyframe.

**Test.** `test_blocked_page_reports_what_it_missed_and_a_stopped_player_uncovers_the_video`.
