# Input gaps were reported twice, late or not at all

Found by independent tests of the inputs and of the standby.

| script | cause |
| --- | --- |
| `gap_counted_twice`: 4.4 s reported for 3.2 s | A gap was reported at the start of its keyframe. If that was lost too, the next gap began at the same frame. |
| `discarded_media_reported_after_deadline`: 7 s late, or never | Viewers learn of a gap from the next segment, which waited for a keyframe. |
| `dropout_after_first_frame_is_played_unreported` | Without a parsed frame there was no gap, and any segment counted as starting with a keyframe. |
| `encoder_restart_after_pat_is_not_reported`: 2 ms for 2 s | The new encoder's first frame was dated by the old one's last PAT. |

**Fix.** The writer reports a gap with the first bytes that it writes after it, from the end of its last segment to
those bytes, and by the frames' own arrival if timestamps do not relate them. After 2.1 s without a keyframe, or when
the encoder stops, segments follow without one; viewers skip and report each at its deadline. A frameless segment is an
entry point only after 1 s of unbroken input.

Resuming at the very next frame was rejected: at 1% loss it would make about four segments a second.

**Tests.** `ProvenLossTest`.
