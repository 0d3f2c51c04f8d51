# Known input losses were played as holes

Found by an independent test of the inputs (`short_loss_played`, `second_outage_played`, `udp_reordering_played`,
`long_loss_at_low_frame_rate_played`, `long_loss_during_still_picture_played`, `outage_in_keyframe_headers_played`). Up to
2.9 s were missing within segments that viewers reported as played.

**Cause.** A loss became a gap only if the next frame interval exceeded a threshold. The parser also kept a partial
frame across the loss, and so gave a later picture the timestamp of a keyframe.

**Fix.** The segmenter judges nothing. A run of packets follows a loss or does not, and every loss is a gap. Sequence
numbers set that mark. On plain UDP, `InputLossDetector` sets it from the stream, and holds each run until the PIDs that
were due before it have confirmed it.

**What failed on the way.**

- A mark where the counter jumps is too late: a lost audio datagram shows up to 350 ms later, perhaps in the next segment.
  Holding everything until every PID has confirmed it would have delayed all input that long, so a PID counts as due from
  half of its shortest recent pause.
- The hold can exceed the 400 ms after which a publisher reports itself idle, so the input announces held media.
  Its release after a common feed had stopped also looked like new input, and caused two needless takeovers.
- The property test found duplicates and late datagrams whose counter or alignment fitted by chance and that ended a
  frame. Such a run now waits for the next one.
- The loss of only null packets was ignored on purpose. An exact PCR shows it, so it is a gap too.

**Cost.** Up to a keyframe interval per loss; docs/encoders.md has the figures. By construction, plain UDP input reaches
the seeders up to 420 ms later, and typically by half the interval of its audio PES packets. Deadlines do not move;
see [the wait at a segment's end](udp-hold-delays-publication.md).

**What remains.** `udp_loss_of_16_packets_unreported` cannot be fixed in the transport stream: `UndetectableFaultTest`
builds two sources that give the same datagrams at the same times. The property test, run once with 940 seeds and five
encoder settings, failed 15 of 75,200 trials, none with the committed settings. Of the five that were traced, four were
faults among a PID's first packets, before its counter or interval is known. In the other, a late duplicate of a PAT
was kept and null packets were removed instead.

**Tests.** `InputPropertyTest`, `ProvenLossTest`, `ConstantRateTest`,
`InputFaultTest.ShortestLossIsAGapAndAnnouncedBeforeItsSegmentEnds`.
