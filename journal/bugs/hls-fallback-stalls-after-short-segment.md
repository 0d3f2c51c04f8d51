# The HLS fallback stopped loading after a very short media segment

Found while testing [intra refresh](hls-fallback-needs-an-idr-picture.md), whose keyframes were 2.04 s apart. Loading paused for up to 8 s.

**Cause.** The playlist then has media segments of one frame. The buffered audio ends before such a segment, and hls.js looks only one
segment past the end of its buffer.

**Fix.** Its lookup tolerance covers the longest audio PES packet.

**Test.** `test_hls_fallback_loads_what_follows_a_media_segment_of_one_frame`.
