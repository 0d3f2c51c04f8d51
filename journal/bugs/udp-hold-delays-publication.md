# The wait for evidence on plain UDP made viewers with a short live delay skip

Found by an independent test of the input fixes (`udp_hold_skips_at_short_live_delay`).
[The reporting of every loss](input-loss-played.md) introduced it.

**Cause.** A PID counted as due from half of its shortest recent pause, and input then waited for its next packet. With
audio every 340 ms, that delayed a segment's end by up to 200 ms, and the tables delayed it by 80 ms.

**Fix.** Only the wait at a cut delays publication, so the detector plans the cuts too. Up to a cut, a media PID is due
from the shortest of its last 16 pauses, and at the latest a frame before its longest recent one. The short pauses of
tables count only at a keyframe that lacks its PAT. Within a segment, the earlier rule stays.

Real processes on one machine, 22 segments, `--live-delay-ms 1200`:

| version | latest publication | skipped segments |
| --- | --- | --- |
| 0.2.0 | 1,045 ms | 0 |
| before the fix | 1,242 ms | 14 |
| first attempt: tables treated like media | 1,125 ms | 5, 4, 5 |
| fixed | 1,082 ms | 0, 0, 0 |

Adding the wait to the ingest time, as SRT does with its latency, was rejected untried: it delays every viewer.

**Cost.** If a whole audio PES packet is lost just before a cut, and was sent earlier than any of the last 16, the gap
follows the hole (`KnownIssueGapFollowsTheHoleOfEarlyAudioBeforeACut`). A cut at which audio may be due still waits a frame.

**Tests.** `IntactInputTest.SegmentDoesNotWaitForAudioThatIsNotYetDue` and `SegmentDoesNotWaitForTablesThatHaveJustArrived`.
`ProvenLossTest.LostAudioDatagramIsAGapAtEveryDistanceFromACut` and `LostDatagramOfOnlyTablesIsAGapAlsoBeforeAKeyframe`
check that the shorter wait hides no loss.
