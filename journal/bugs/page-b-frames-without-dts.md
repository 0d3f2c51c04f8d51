# The page dropped B-frames that have no decoding times

Found by an independent test (`b_frames_without_decoding_times_are_dropped`). It showed 110 of 250 pictures.

**Cause.** Without a DTS the PTS stood in for it. Browsers take a decoding time that steps back for a break, and wait for a keyframe.

**Fix.** `DecodeTimeGenerator` hands out the presentation times in ascending order, delayed by the deepest reordering so far. Counting up by
the frame duration was rejected: Matroska's times are rounded to milliseconds, and open GOPs have no frame at which to correct the drift.

**Test.** `DemuxerTest.ReorderedPicturesWithoutDecodingTimesGetAscendingOnes`.
