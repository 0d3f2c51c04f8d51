# An RTMP encoder of the 2009 specification failed after 4 h 39 min

Found by an independent test (`rtmp_chunks_without_extended_timestamp_end_stream`). The encoder was disconnected, with the message that its video and audio begin over 1 s apart.

**Cause.** libavformat expects the extended timestamp in every chunk, which only the specification of 2012 asks for.

**Fix.** `ChunkReader` compares the start of the first such chunk with the timestamp, and keeps the result for the connection.

**Cost.** It decides wrongly if those four bytes of media equal the timestamp.

**Test.** `RtmpPropertyTest` draws both forms.
