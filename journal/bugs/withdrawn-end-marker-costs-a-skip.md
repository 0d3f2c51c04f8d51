# Viewers skipped the media after a withdrawn empty end marker

Found by simulated random outages. A standby with a longer pipe returned just after the end, and continued at the next byte. Viewers skipped
up to the next keyframe.

**Cause.** The continuation has the marker's position, so viewers discarded the marker as a shorter copy. The continuation names the marker's
digest, and so seemed to follow a gap. It was also due before the marker, which has the time of its publication.

**Fix.** A segment that continues another is no copy of it, and is not due before a marker.

**Test.** `PublisherReturnTest.RemainderAfterAnEmptyEndMarkerIsPlayed`.
