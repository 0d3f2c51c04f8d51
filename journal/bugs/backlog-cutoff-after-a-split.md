# A backlog at the end of a split breaks `recovery` (open)

**Found** by the `brief` search, seed 8830058. All figures are simulated.

**Symptom.** A site with the publisher is split off from 17.75 to 20.56 s, and the whole pool stalls from 18.7 to 19.4 s. Two viewers with 10% loss skip three segments whose ingest starts 1.3 to 2.3 s after the stall. With 57 viewers at 10% loss,
5 of 8 seeds break `recovery`, with 26 skips in all. The [message budget](../message-budget.md) and the backoff behind a shared queue change none of those figures.

**Cause, as far as traced.** The segments were not too late. One viewer stopped requesting a segment 3.4 s before its deadline, and another never requested it, while their senders reported a CPU backlog for about a second. That fits `BacklogCutoff`: it dates
the fault by the last time at which the viewer was on time, which was after the stall, and its decision to drop outlasts the backlog. Its lag also counts the new epoch's numbers whose media the viewer already has.

| attempt | result |
| --- | --- |
| Take back the drop of segments under 1.5 s old once the senders no longer lack CPU time | Seed 8830058: 3 skips became 2, and 9 violations 4. The eight seeds: 26 skips became 19, and the same five still break `recovery`. It is not in the product, because it was not run on busy pools, where a drop must last. |

**Not tried:** leaving duplicates of an earlier epoch out of the lag.

**Test.** `KnownIssueTest.BacklogAtTheEndOfASplitBreaksRecovery`.
