# A backlog at the end of a split breaks `recovery` (reduced)

**Found** by the `brief` search, seed 8830058. All figures are simulated.

**Symptom.** A site with the publisher is split off from 17.75 to 20.56 s, and the whole pool stalls from 18.7 to 19.4 s. Two viewers with 10% loss skip three segments whose ingest starts 1.3 to 2.3 s after the stall. With 57 viewers at 10% loss,
5 of 8 seeds break `recovery`, with 26 skips in all. The [message budget](../message-budget.md) and the backoff behind a shared queue change none of those figures.

**First trace.** The segments were not too late. One viewer stopped requesting a segment 3.4 s before its deadline, and another never requested it, while their senders reported a CPU backlog for about a second. That fits `BacklogCutoff`: it dates
the fault by the last time at which the viewer was on time, which was after the stall, and its decision to drop outlasts the backlog. Its lag also counts the new epoch's numbers whose media the viewer already has.

| attempt | result |
| --- | --- |
| Take back the drop of segments under 1.5 s old once the senders no longer lack CPU time | Seed 8830058: 3 skips became 2, and 9 violations 4. The eight seeds: 26 skips became 19, and the same five still break `recovery`. It is not in the product, because it was not run on busy pools, where a drop must last. |

**Cause.** A log of each drop showed that the lag was mostly not real. The third epoch publishes two segments again, which the viewer had already played or had under the second epoch's numbers. Each added 1 s to a lag of under 1 s, and the limit is 2.6 s.

**Fix.** The lag leaves out a download of the newest epoch whose ingest begins less than half a segment after that of an earlier epoch's download. Nothing changes within one epoch, or in a pool with spare CPU time.

| rule | skipped of 27,359, on 16 seeds of the test | seeds that break `recovery` |
| --- | --- | --- |
| None | 69 | 12 |
| Leave out what precedes a complete download, on the first 8 seeds | 6, against 37 | 3, against 7 |
| **Leave out the newest epoch's copies of any download** | 4 | 1 |

The first rule missed an earlier copy that was 98% complete. Seed 8830058 of the `brief` search no longer skips. On 60 fresh seeds of that search, from 5810001, every count is the same as before.
In a pool of 265 viewers whose publisher fails together with a stall or a restart of all seeders, eight runs skip 12,499 segments against 12,552. The fix is not confirmed on real processes.

**What remains.** On one seed, a viewer drops at a lag of 1.71 s. That limit is meant for a restart, which `reset_time_` infers from any path without a connection.

**Tests.** `BacklogCutoffTest.SegmentsThatASuccessorPublishesAgainAreNoBacklog`, and the expected failure `KnownIssueTest.BacklogAtTheEndOfASplitBreaksRecovery`.
