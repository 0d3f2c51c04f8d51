# Another broadcast's commits counted as evidence

Found by independent tests (`next_broadcast_drops_published_segments`, `unpublished_broadcast_exits_with_success`, `other_broadcast_prevents_end_of_stream` and
`reused_broadcast_id_hangs_publisher`). Each role had its own test for "the same stream", and only the choice of the resume point looked at the broadcast ID.

| symptom | cause | fix |
| --- | --- | --- |
| Viewers dropped up to 6 s of published segments when the next broadcast began. | A stream without an end has no known length, so the next one was located at the cursor. The buffered segments then seemed to be its copies. | `SkipReporter::measure_later_gap` leaves out entries of a later stream. |
| `publish` exited with 0 after publishing nothing. | It read its file as a standby, and took any new commit for a confirmation. | The file waits. A pipe's unpublished bytes count from its start, and only commits of its own broadcast confirm it. |
| A stream never ended. | The next broadcast's publisher offered itself as a standby. | It makes no offer, and takes over only 1.5 s after the last report of input, so that a true standby is first. |
| A file with the ID of an earlier stream hung. | All commits with its ID were concurrent, so it waited to reach their end, but a file was not read without an epoch. | Only the last stream is concurrent, as the manual says. A file is also read while it is within a missed stream. |

`is_other_broadcast` in `protocol/continuity.h` now decides for publishers and viewers alike. They used to disagree when a named broadcast followed an unnamed one.

**Rejected.** Leaving a pipe unread, like a file. A `tee` that feeds the primary and the standby of the next broadcast would block on the standby, which waits for the primary's first commit.

**Found by the random test.** Two waiting files start together, and one steps down with an open segment. It later signed that segment with its old ingest time, which cost a viewer the segment
or gave status 3, in 17 checks on 600 seeds. A file that follows another broadcast is now dated when it is offered.

**Cost.** A broadcast that follows an unended one begins up to 1.5 s later.

**Tests.** `BroadcastTest`.
