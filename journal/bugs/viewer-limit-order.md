# A token's limit ended its latest viewer

**Found by** an independent test of the tokens: `viewer_limit_ends_latest_viewer`.

**Cause.** A session began at the first Welcome, so viewers that started before the pool were ordered by their retry timers.

**Fix.** The opening request of a token with a limit also carries the time since the viewer started, and the limit orders by that.

**What failed.** Starting the session itself earlier changed the order of shedding, and `CpuOverloadTest` broke `recovery`.

**Test.** `ViewerLimitTest.KeepsTheLatestOfViewersThatWaitedForTheSeeders`.
