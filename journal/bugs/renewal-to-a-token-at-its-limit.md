# A viewer that renewed to a token at its limit was ended itself

A lead of an independent test, reproduced in the simulator. The latest viewers of a token should play.

**Cause.** Viewers were ordered by the start of their process, also after they had moved to another token.

**Fix.** With another token ID, the viewer's age restarts, in the viewer for its later connections and in the seeder for the rebound one. Both are needed, because a counter takes the earliest time that it hears.

**Cost.** None. The order is wrong as before while the viewer has a sender of 0.4.0.

**Test.** `StreamSwitchTest.RenewalToATokenAtItsLimitEndsTheEarlierViewerOfThatToken`.
