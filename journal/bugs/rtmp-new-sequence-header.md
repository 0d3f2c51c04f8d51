# RTMP kept the first sequence headers

Found by an independent test (`rtmp_ignores_new_sequence_header`). After a change of resolution and sample rate on one connection, all 125 later pictures decoded wrongly, with no event.

**Cause.** libavformat's demuxer delivers a new header as side data, which its muxer ignores. Without an AAC header in the first second, it also wrote raw AAC for good.

**Fix.** `AvcConverter` and `AdtsConverter` apply each header from the next frame on. Frames without a valid header are discarded and logged.

**Cost.** None.

**Test.** `RtmpPropertyTest`, and `PublishesNoFrameBetweenADamagedSequenceHeaderAndTheNextOne`.
