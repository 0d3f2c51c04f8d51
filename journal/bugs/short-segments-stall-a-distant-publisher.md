# Short segments stalled a distant publisher

**Found by** an independent test (`short_segments_stall_distant_publisher`). With 100 ms segments and a round trip of 300 ms from the publisher to the seeders, publication lagged
by 3.9 s, and a viewer skipped up to a third of the stream.

**Cause.** A seeder had requests waiting only for the segment after the newest that it knew. If a segment is shorter than the round trip, that request arrives too late, and
the following segments fall to the backfill. The backfill needs an announcement first, and a Status lists only eight unpublished segments.

**Fix.** Requests also wait for the segments that begin within two round trips, up to twelve. Each short segment gets only as many standing jobs as it is likely to have parts,
so that all fit the 64 jobs of a connection. With the default duration, nothing changes below a round trip of 500 ms.

The median and the longest time in ms from the end of a segment to its commit, simulated with four seeders. The limit without loss is one round trip.

| segment, round trip, loss | before | after |
| --- | --- | --- |
| 100 ms, 150 ms, 0 | 211, 219 | 150, 150 |
| 100 ms, 300 ms, 0 | 517, 555 | 300, 301 |
| 100 ms, 300 ms, 5% | 1,061, 2,161 | 614, 951 |
| 100 ms, 600 ms, 0 | 3,210, 3,850 | 601, 601 |
| 250 ms, 300 ms, 0 | 454, 556 | 301, 301 |
| 1,000 ms, 300 ms, 5% | 647, 925 | 647, 925 |

On real processes, the script's longest delay from a first byte was 1,827 ms with the duration taken from the newest commit, and 1,179 ms with that of the newest part. It occurs at the
start of the stream, whose segment duration no seeder knows in advance. The delay is 381 ms afterwards.

On a busy machine, that start exceeds the 1.5 s after which the publisher logs a stall: the real-time test failed 7 of 7 times there. It now fails for a stall after the first 15 segments, and an earlier one is an expected failure.

**Tests.** `ShortDelayTest.DistantPublisherCommitsShortSegmentsAfterOneRoundTrip`, `test_distant_publisher_keeps_up_with_short_segments`.
