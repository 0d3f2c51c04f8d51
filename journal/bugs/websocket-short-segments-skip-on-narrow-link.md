# WebSocket viewers skip short segments on a narrow, distant link (open)

A tester found that viewers with the default delay skip about 14% of a 4 Mbit/s stream of 250 ms segments on a loss-free link of 6 Mbit/s and 200 ms with a queue of 50 ms, and 70% at 300 ms.
With 1 s segments they skip about 1%. 0.4.0 has it.

**Cause,** from traces of real viewers.

- A new viewer's reserve is seven round trips beyond its first segment alone. With short segments it therefore starts 2.3 s behind the ingest, on a link with a fifth to spare.
- Its window then holds up to 1,000 packets of 15 segments. The connections share the link regardless of deadlines, so later segments complete while earlier ones expire.
- The queue is too short to show as a delay, so the link seldom counts as limited. Its drops raise the mean job delay from 0.3 s to about 1 s.
- Only one segment beyond the newest known one is requested by prediction. When the evidence of segments comes late, their requests leave together and overflow the queue again.

**Attempts.** These are skipped segments on real processes of a busy machine, with 2 to 17 viewers for 25 to 30 s. Single viewers range from 0 to 40% at 200 ms, so only large differences mean anything.

| change | 200 ms | 300 ms |
| --- | --- | --- |
| None | 313 of 2,016 | 568 of 846 |
| A: the first segment counts as 1 s of the stream | 121 of 626 | 308 of 610 |
| The window is limited to half of the earliest segment's time, and at least two round trips | 158 of 335 | 242 of 322 |
| That, with at least three | 103 of 339 | 221 of 314 |
| A window of three round trips behind a backlog | 88 of 339 | 175 of 308 |
| Announcements on all connections | 36 of 224 | 123 of 211 |
| B: requests are paced at 1.15 times the delivery rate | 186 of 638 | 105 of 213 |
| A and B | 152 of 1,198 | 127 of 503 |

A and B together remove all skips of six such links in the model of TCP, which drops nothing from its queue. On the kernel's TCP they help only at 300 ms, and they delay the start by about 1 s, so they were not kept.
The next step would be a finite queue and a congestion window in the model, and requests by prediction for a round trip's worth of segments.

**Test.** `ReliableLimitsTest.KnownIssueShortSegmentsAreSkippedOnANarrowDistantLink` is an expected failure. Its link has 3% loss in place of the queue's drops.

**A lasting form.** A second tester (`fixpage_websocket_join_never_recovers`) used 600 kbit/s of video in 250 ms segments, a 2 s delay, and 1.2 Mbit/s at 100 ms. Six of 12 joining viewers still skipped 36 to 92% after 25 s, and eight of 12 before
the fix of the start. Viewers that had waited for the stream, or had `auto` or 4 s, skipped none. That is not traced, and had no attempt.
