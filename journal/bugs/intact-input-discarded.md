# Intact input was discarded as lost

Found by an independent test of the inputs (`several_pictures_per_pes_discarded`, `counter_reset_discards_intact_media`,
`capture_stall_discards_media`, `still_picture_discards_media`, `time_base_discontinuity_discards_media`,
`splice_without_idr_discards_media`). Up to 60% of a stream that had lost nothing never reached the viewers.

**Cause.** Timestamps, counters and `frame_num` started a gap even where the transport had delivered every packet.

**Fix.** They are evidence only between plain UDP datagrams and at a change of sender. Even there, timestamps alone are
none, `frame_num` allows for several pictures in a PES packet, and counters may restart at a keyframe or be wrong
throughout. A discontinuity sets its flag, and is a gap only at a keyframe, where that discards nothing.

**Cost.** A loss before a relay that sends SRT, RTP or a pipe is now part of the stream: it is logged, and a standby may
take over, but viewers get no report. On plain UDP, a splice that removes reference pictures is still a gap, because it
looks like the loss of those pictures.

**Tests.** `IntactInputTest`.
