# A waiting viewer that missed a whole stream reported nothing

Found by an independent test (`waiting_viewer_misses_whole_stream_unreported`).

**Symptom.** A viewer waited, and its link was down from before an 8 s file until after its end. It emitted no event and did not exit.

**Cause.** No segment could still meet its deadline, so the viewer started after the last one, which also removed the end from its timeline.

**Fix.** A viewer that has waited for a stream starts no later than its last segment.

**If the next stream has begun by then,** its commits name the missed one and its length, but not when it ran. I had first called that undatable. The danger is a publisher's checkpoint that names yesterday's match while restarted seeders
know nothing: a recorder would report that match as skipped, and exit. `StartSelector::find_missed_origin` therefore needs two signs. The stream must fit between the viewer's last answer without a stream and the next stream's first byte. Its epoch,
whose number is about its Unix time, must have begun after that answer, or be the one that the answer named. The viewer then reports the whole stream, as it does without a next one.

**Limit.** A missed broadcast without an end is in no commit's history.

**Tests.** `StreamBoundaryTest.WaitingViewerReportsAStreamThatItHasMissedWhole`, `WaitingViewerReportsAMissedStreamAfterTheNextHasBegun` and `WaitingViewerReportsNoStreamThatEndedBeforeItsWait`.
