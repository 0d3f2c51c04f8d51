# The page jumped while a pipe caught up

A tester saw 9 s omitted in five jumps, behind an input at 1.5 times real time.

**Cause.** The live position followed the input, and the element could gain only 8%.

**Fix.** While the input has gained over 0.5 s within 8 s, the player catches up as it does after a join, at a rate that grows with its lateness.

Behind 27 s of RTP input at 1.5 times real time, Chromium omitted 6.8 s before and nothing after, in one run each.

**Cost.** Meanwhile it plays about as fast as the input arrives, and up to 3 s behind its live position instead of 1.5 s. An input above 1.75 times real time still makes it jump.

**Test.** tests/browser/live_player_test.js.
