# A viewer passed the end of its stream, or stopped at a superseded one

**Found by** an independent test of the publishers: `superseded_end_marker_stops_viewers_later`,
`short_second_stream_hides_first_end` and `disconnected_viewer_records_next_stream`. Recorders exited in mid-stream, or appended
the next stream.

**Cause.** The timeline kept the last end commit that had arrived, for ever. A viewer that had missed that commit could not tell a
new stream from a restart of all servers.

**Fix.** It keeps one end per timeline, and a later segment of that timeline removes it. Each commit of a stream names the timeline
and the end position of the previous one. Fetching the old commit was rejected, since seeders keep it for only 30 s.

**Cost.** 24 bytes in each commit after a pool's first stream. A first version added 20 bytes to every commit, and one viewer of
`PacedLinkTest` then skipped a segment.

**Limit.** If all servers restart while the viewer is cut off, nobody knows of the end, and the viewer reports a gap.

**Tests.** `RecorderTest`, `StreamHistoryTest`.
