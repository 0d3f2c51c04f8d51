# The SRT input discarded media that it had received

Found by an independent test of the inputs.

| script | cause | fix |
| --- | --- | --- |
| `srt_close_loses_last_media` | A broken connection was closed at its first empty read, with one latency of media not yet due. | It is read until its buffer is empty. |
| `srt_outage_within_latency` | The idle timeout was shorter than the latency. | It is 3 s above the latency. A listener assumes the maximum, and replaces a silent connection when it is full. |
| `srt_sender_without_tsbpd` | Without timed delivery, `srctime` counts from 0, so all input looked as old as the machine's uptime. | A time before the connection's start is ignored. |

Three more changes come from reading, and have no test: a failure to create the thread of the address scan is retried, a
caller's new connection counts as a new sender, and a delivery time over an hour old is ignored.

**Test.** `test_srt_delivers_what_it_has_received`.
