# A video pause with continuing audio was counted twice, or too short

Found by an independent test of the core, with ffmpeg and video pauses of 3 to 5.5 s. With a frame delay and
`-max_interleave_delta 100000`, a pipe's latency grew to 27 s, a takeover repeated 7 to 14 s, and a skip was overstated by the pause.
With any interleaving, a skip across a pause was understated by 220 to 400 ms.

**Cause.** After 2 s the audio replaces the video as the boundary stream, and advances the position.

1. The returning video continued from that position. Its first frames date from before the pause, so the step after them added the pause again.
2. Without such frames, the time before the pause's first audio packet and after its last was never counted.
3. The pacer's clock changed from the PCR to the audio timestamps and back, and counted every forward jump.
4. An input outage in the first 2 s of a pause was reported, but then deducted from the following segments. The new tests showed this.

**Fix.** The parser keeps the video's last timestamp and position, and resumes that clock. Where the position is ahead, the lead is deducted
from the next steps of over 1 s, within 10 s. After a join or an outage there is no such reference, and the first such step counts as 0.
`PacingClock` follows the frames across each change, until there is a PCR that is not delayed. `SegmentWriter` adds the outage of cause 4.
The cuts still depend on timestamps, not on positions.

| real processes on one machine | before | after |
| --- | --- | --- |
| pipe with a standby, maximum latency at a delay of 4 s | 21.6 to 26.7 s | 4.4 to 4.5 s |
| media repeated at a takeover | 7.5 to 14 s | none |
| report of a skip of 8,480 ms | 8,080 ms | 8,480 ms |

**What failed.** Correcting only the frame positions left the latency at 26.7 s (cause 3). Assuming a pause behind every late first frame
removed a real 4 s step from a slide show whose video starts late, so a first frame with the random access indicator counts as a start.

**Regressions of the first fix.** An independent comparison with the previous build, on real processes, found three.

| input | error | cause | correction |
| --- | --- | --- | --- |
| One picture with 40 s of audio, then a slide show | 39 s too short, 10 s lost | Restarted timestamps counted as delayed frames. | The video's timestamp must advance, and an audio timestamp that falls by over 1 s discards the lead. |
| A timestamp jump of 7 s at the end of a pause | 7.4 s too long | The resumed clock could advance by 10 s. | The limit is 2 s, so a smaller jump still counts as media. |
| A join during a pause of 18 s | 8.2 s too long | ffmpeg flushed frames in mid-pause, whose estimated position became a reference. | An estimate gives no reference. |

All 249 cases of that comparison were then rerun. Three differed in the media lost or repeated, in ways that also vary between runs of the previous build.

**Test.** `VideoPauseTest`.

**Open.** Each has a `VideoPauseTest.KnownIssue` test.

- A publisher that starts during a pause counts that one pause twice if its first frame is a delayed keyframe.
- After an input outage during a pause, the total is short by up to two audio packets and the frame delay.
- The first 2 s of a pause belong to the first segment that the audio delimits, so a skip that begins or ends there is off by up to that much.
- An input outage in those 2 s is measured from the last video frame, so it includes audio that was played: 3.87 s reported for 2.88 s.
  Cause 4 used to offset this error (2.79 s), but understated another outage of 3.9 s as 2.2 s.
- The parser assumes a skew of at most 1 s between streams, so over 2 s of another stream between two frames count as a pause. A remultiplex
  whose second program arrived 3 s late measured 76 s for 50 s, and audio in bursts of 3 s gives 57.6 s for 30 s, both as before. Two programs
  from one live encoder measure correctly. No fix was tried: until the video returns, a burst has the bytes of a real pause.
