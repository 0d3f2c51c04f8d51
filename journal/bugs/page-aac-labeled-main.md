# AAC whose headers say Main had no sound

Found by an independent test (`adts_profile_main_has_no_sound`). 0.3.0 played it.

**Cause.** The codec string followed the ADTS profile, and browsers refuse `mp4a.40.1`.

**Fix.** The string is always that of AAC-LC, and so is the decoder's configuration until a frame has `predictor_data_present`. From then on
the configuration says Main. Always saying Main would fail on decoders that have only LC, and always saying LC fails on 66 to 83 of about 95
frames of ffmpeg's mono AAC Main.

**Test.** `DemuxerTest.AacIsMainOnlyIfItsFramesUsePrediction`.
