# The page could not decode a stream whose SPS ID had wrapped

Found by an independent test (`clients_rtmp_changing_sps_id_blocks_page`). It is a regression of the RTMP remuxer in 0.4.1.

**Cause.** The remuxer wrote every SPS that it had seen before each keyframe, in the order of their IDs. The page took the last one for the active one.

**Fix.** Both use `ParameterSets`, which follows a slice to its PPS and that to its SPS, in H.264 and HEVC. The remuxer writes only those sets, which
also serves pages of 0.4.0 and the publisher's check of `frame_num`. The page alone passes the tester's script behind the old remuxer, so other sources of several SPS play too.

**Test.** `DemuxerTest.KeyframeGetsTheSpsThatItsSliceActivatesAndNotTheLatest` and `AvcConverterTest.KeyframeHasOnlyTheActiveParameterSets`.
