# Enhanced RTMP was refused under wrong names

Found by an independent test (`enhanced_rtmp_is_refused_under_wrong_name`). HEVC was called "flashsv", and a second audio track "none".

**Cause.** libavformat 5.1 predates Enhanced RTMP, and takes its packet type for a codec ID.

**Fix.** `flv_tag.cpp` reads both kinds of header, and names the codec or the further tracks. H.264, AAC and MP3 are accepted in either.

**Cost.** None.

**Test.** `NamesEachUnsupportedFormatAtTheStartAndLater`.
