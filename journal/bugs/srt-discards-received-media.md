# The SRT input discarded media that it had received

Found by an independent test of the inputs.

| script | cause | fix |
| --- | --- | --- |
| `srt_close_loses_last_media` | A broken connection was closed at its first empty read, with one latency of media not yet due. | It is read until its buffer is empty. |
| `srt_outage_within_latency` | The idle timeout was shorter than the latency. | It is 3 s above the latency. A listener assumes the maximum, and replaces a silent connection when it is full. |
| `srt_sender_without_tsbpd` | Without timed delivery, `srctime` counts from 0, so all input looked as old as the machine's uptime. | Such times are related to the receiver's clock by their smallest delay. |

`srt_close_loses_last_media` can still miss two frames, which ffmpeg never sends. Through a relay that counted payloads,
the viewer got every sent byte in 21 of 21 runs. ffmpeg sent the whole clip in 4 of 14, and in 7 of 7 with `linger=2`.
Eight later runs agreed: the output equalled the sent bytes in all, and ffmpeg left out one or two frames in six.

**What failed on the way.** A broken connection's messages have no time, and the first fix dated them by when they were
read. The audit's `long_pause_srt` then published media from before a 25 s pause as live. They now get the earliest time
at which they can have been due.

Two more changes come from reading, and have no test: a failure to create the thread of the address scan is retried, and
a caller's new connection counts as a new sender.

**Tests.** `SrtArrivalClockTest`, `test_srt_delivers_what_it_has_received`.
