# What the input does when its feed is late, broken or doubled

All figures are from real processes on one machine.

## Ingest time

At f2dcd1d a publisher that was paused for 14 s dated its backlog by when it read it, and viewers played it as live. The
segmenter and the choice of sender now run on arrival times, and learn of the present only once the socket is empty.

| input, 4 Mbit/s, paused for 14 s | source of the time | result |
| --- | --- | --- |
| UDP, RTP | `SO_TIMESTAMP`; `SO_RXQ_OVFL` marks the first datagram after the overflow | 10 s of backlog with true times, then one gap of 4.4 to 5.4 s |
| SRT | the delivery time in `SRT_MSGCTRL` | the sender timed out; one gap of 9.9 s |
| pipe from `ffmpeg -re` | the stream's clock | no input lost; ingest times 1 s apart |

No case had a corrupt frame. A pipe has no timestamps, and dating it by its clock for good would discard everything from
an encoder that never catches up. So that lasts only while the writer gains 50 ms on real time in each 500 ms. A writer
that was being throttled may be `cat`, or an encoder that started before the seeders. Reading ahead tells them apart,
because only a live backlog runs out.

## Gaps

Ending the segment at every lost packet would cost up to a keyframe interval for what a decoder conceals, so the limit is
200 ms. Beyond it the input discards up to the next keyframe itself. If viewers did that, one outage would be two reports.

A 4-bit continuity counter looks right, or like a duplicate, after one outage in eight. A true duplicate repeats its
payload, which leaves one in 16. Missing audio reveals such an outage if it is longer than 1 s, the skew that a
multiplexer may put between two streams. A shorter one was silent at first. It cannot be told from frames that an encoder
dropped, and a gap would discard an intact group of pictures in that case, so it is passed on and named instead.
Both limits fell later, to 130 ms and 0.3 s; see [takeover.md](takeover.md).

## Losses beside a standby

The audit then lost the active feed for 135 ms. All six viewers played the hole, although the standby had the bytes.

| option | result |
| --- | --- |
| Every continuity error is a gap, which already causes a handover. | Not built: without a standby, one datagram would cost a group of pictures. |
| Every error causes a handover. | Not built: a loss that both paths share would pass the stream back and forth, and another encoder would cost a keyframe interval. |
| The standby flags its ID while its feed is another encoder's or lossy. The active publisher holds a damaged segment only for an unflagged one. | Chosen. With 8 losses of 3 to 150 ms, the standby took over 15 to 208 ms after each was detected. Outputs were byte-identical, and 0 of 2,124 viewer-segments were skipped. |

The limit without a standby fell to 100 ms between the surviving frames. Applied to all streams, it failed the test of
cut agreement with 10 s keyframe intervals, where two lost frames cost up to 10 s. Those streams keep 170 ms.

A loss that both paths share can cause one handover before the flag arrives, at most one in 2.5 s. Waiting for the flag
would prevent that, but add 0.55 s to every handover. Two paths that both lose packets within 2.5 s still give a damaged
segment. Merging them needs RTP copies on one port.

Random loss for 60 s, each case with feeds 0 and 250 ms apart. Viewers at 10% loss and 300 ms skipped 0 of 13,980.

| datagram loss | handovers | lost on the first path | missing at viewers |
| --- | --- | --- | --- |
| 1% on one path | 1 to 3 | 251 | 0 |
| 0.06% on each | 10 | 15 | 9 |
| 0.5% on each | 5 | 147 | 116 |
| 0.08% before the paths divide | 10 | 19 | 19 |

## Outage or dropped frames

Taking silence plus a jump of the timestamps for an outage was wrong. From a lossless 12 s feed whose encoder dropped 8
frames four times, it discarded 30 intact frames and reported 2.48 s as skipped. The evidence that tells the two apart is
the counters of the other PIDs, which arrive after the first frame. So the input now holds what follows a silence until
the next PAT, whose counter a short outage cannot wrap. That feed arrives byte-identical.

Of 552 outages of 130 to 600 ms, all chosen to leave the video's counter plausible, 551 became gaps with the exact
duration. The other took two frames and no PAT.

## Losses that no counter shows

That one outage stood for a large class, which the 552 had missed by lasting 130 ms or more. An offline run of the input's
classes in virtual time removed 9,000 random ranges of datagrams, each with a multiple of 16 video and audio packets. It
used five sample streams in three framings: 1,316 bytes in bursts or paced, and ffmpeg's 1,472.

| the loss takes | cases | gap, named, silent before | after |
| --- | --- | --- | --- |
| frames, over 100 ms between the survivors | 3,607 | 2,713, 126, 768 | 3,322, 285, 0 |
| fewer frames | 3,683 | 0, 858, 2,825 | 0, 3,683, 0 |
| only audio | 82 | 0, 28, 54 | 0, 82, 0 |
| part of one frame | 1,628 | 0, 1,207, 421 | 0, 1,375, 253 |

| evidence | decision |
| --- | --- |
| H.264's `frame_num` | Proves a loss. Its first version reported each loop of `ffmpeg -stream_loop -c copy`, which really omits the file's first IDR picture. A gap would discard bytes that the encoder did send, so the number 1 is exempt. |
| The PCR of a constant-rate multiplex, and PES lengths | Prove a loss once they have held eight times. They find all losses within a frame of the stream with null packets. |
| One step in constant video or audio timestamps | Only named. The step must be whole frames, with the same rate for 0.4 s after it and for 8 s before. ffmpeg's audio PES packets have about 16 transport packets, so the loss of one was often silent. |
| Stuffing that ends a frame | Not built: one frame in 184 ends without it, and a loss from within one frame to within another keeps the structure. |
| HEVC's reference picture sets | Not built. 188 of the 285 long losses without a gap are HEVC. |

Of 35 intact streams, with variable frame rates, splices, interlacing and filler, none changed a byte or gained a gap. One,
whose encoder dropped 1% of its frames and used B pictures, got three warnings in 60 s.

The 253 cannot be found in the transport stream. A PES packet without a length that lacks 16 whole packets has the same
headers, counters and timestamps as a smaller frame, and a variable-rate PCR promises no byte count. Only decoding the
slice data would show it. Likewise, the last frames before an IDR picture leave the bytes of an encoder that skipped them.

## Duplicated datagrams

Dropping every repeated datagram would damage intact streams: x264's filler data repeats after 16 datagrams.

| rule | result |
| --- | --- |
| A repeat that breaks the counters, the packet alignment or the PCR is dropped. One that fits waits for the next datagram. | Single duplicates are removed. Of a complete second copy, up to 12,240 of 27,035 packets passed, in runs of 16. |
| Also, after four consecutive duplicates, the next datagram in the original's order is dropped. | No packet of a complete copy passed in two ordinary streams, 0 to 400 ms late. Of 1,947 single duplicates, 43 packets did, which show as counter errors. |

The last option is in 83e8c75, and was removed again, because it discards genuine data. After a loss, a stream's own
repetition breaks the counters exactly as a duplicate does. The table counts, of 300 single lost datagrams, those after which
genuine ones were dropped, and those of them that then went unmarked.

| guard | slate with filler data | other result |
| --- | --- | --- |
| None | 277, 17 | |
| No datagram whose packets resemble each other is dropped. | 4, 0 | An all-intra still picture: 183, 94 |
| Also, nothing is dropped for 10 s after a confirmed repetition. | 0, 0 | A black picture: 4, 0. A complete second copy of an ordinary stream switched the filter off. |

Duplicates therefore pass, and the log and `/health` name the continuity errors.

## A loss that both feeds share

Waiting for the standby's flag would take 0.55 s. Instead the active publisher waits 0.3 s, the largest offset between
feeds, and names its successor on the condition that it has lost nothing. The standby knows that without a heartbeat.

With 0.08% loss before the paths divide, two runs of 50 s with feeds 0 and 250 ms apart had 13 handovers before. They had 2
while the active publisher still reported itself idle during such a handover, and none since. A gap in both feeds can still
cause a handover, because a standby that declined it after a short loss of its own would cost a keyframe interval.

## Null packets

They cannot simply be dropped, because a constant-rate stream must arrive unchanged. Passing them until the segment's
timeout would hide a dead source for 1.25 s, most of a takeover's budget. They pass for 200 ms after media.

## RTP

RFC 3550's rule, a restart after two packets in sequence, would fail on two late duplicates, and on a second path that is
190 packets behind. A run of invalid sequence numbers is therefore another feed, which takes over only when the current
one is silent. Copies are recognized by content, since the SSRC is often a constant.

Wrong guess: that a datagram of plain MPEG-TS practically never parses as RTP. With ffmpeg's 1,472-byte datagrams, one did
within a 6 s clip. An intermediate version lost it, and 24 of 150 frames were corrupt while the multicast check that
showed this still passed.

## SRT

libsrt 1.5.1 answers from the address that the routing table prefers, so a wildcard became one listener per address.
Sizing the receive buffer from `latency_ms` would miss an encoder that asks for more, so it is always sized for 10 s.

## Cost

`bench/ingest.py`, Mbit per CPU-second of the input's threads, range of three alternating runs on a busy machine:

| input | f2dcd1d, 4 Mbit/s | new | f2dcd1d, 30 Mbit/s | new |
| --- | --- | --- | --- | --- |
| pipe | 2,024 to 2,235 | 1,745 to 2,361 | 4,638 to 6,238 | 5,389 to 5,664 |
| UDP | 1,277 to 1,328 | 1,215 to 1,727 | 1,951 to 2,407 | 2,176 to 2,546 |
| RTP | 1,221 to 1,360 | 1,181 to 1,430 | 2,079 to 2,608 | 2,133 to 2,544 |
| SRT | 282 to 322 | 281 to 364 | 1,103 to 1,241 | 1,034 to 1,106 |

Two earlier series had single medians up to 18% lower (pipe and RTP at 4 Mbit/s), which is about the spread between runs.
The framer and the segmenter alone, in memory, took 9.6 to 15.6 Gbit/s, against 8.0 to 14.3.

The checks for hidden losses and duplicates cost UDP 11 to 16%: medians of 924 against 1,038 at 4 Mbit/s, and 1,784 against
2,114 at 30 Mbit/s (cd8dd4e and eae6ca3). A 4 Mbit/s feed takes 0.4% of a core.
