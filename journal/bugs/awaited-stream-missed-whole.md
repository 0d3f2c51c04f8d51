# A waiting viewer that missed a whole stream reported nothing

Found by an independent test (`waiting_viewer_misses_whole_stream_unreported`).

**Symptom.** A viewer waited, and its link was down from before an 8 s file until after its end. It emitted no event and did not exit.

**Cause.** No segment could still meet its deadline, so the viewer started after the last one, which also removed the end from its timeline.

**Fix.** A viewer that has waited for a stream starts no later than its last segment.

**Limit.** If the next stream has begun by then, the viewer accounts from the start of that one, because no commit dates the missed stream.

**Test.** `StreamBoundaryTest.WaitingViewerReportsAStreamThatItHasMissedWhole`.
