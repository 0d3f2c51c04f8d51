# RTMP omitted the parameter sets at recovery points

Found by an independent test (`rtmp_omits_parameter_sets_at_recovery_points`). With open GOPs or intra refresh, a viewer that joined later decoded no picture.

**Cause.** libavformat repeats the SPS and PPS only before IDR pictures.

**Fix.** `AvcConverter` writes all current parameter sets before each IDR picture, recovery point and I picture that FLV flags as a keyframe. An AAC program configuration precedes every frame for the same reason.

**Cost.** About 40 bytes for each such picture.

**Test.** The late join of `RtmpPropertyTest`.
