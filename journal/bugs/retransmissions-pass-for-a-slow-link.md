# A fast WebSocket link with 10% loss passed for a slow one

Found in the model of TCP while counting requests: 20 Mbit/s at 10% loss and 100 ms skipped more than the same link at 300 ms. Most skips on the match's links had the same reason, `congestion`.

**Cause.** The window took the link for the limit when it was full while every message of a round was delayed, because "some always escape the loss". A Status follows 64 packets, so at 10% loss none does.
At a short round trip, two retransmission timeouts also fill the window. The smaller window then lowered the delivery rate, and the viewer gave up segments for that rate.

**Fix.** A full window counts only once the viewer falls behind: it holds back a part for 0.5 s after its segment's end, or has given up a segment. A link that is already the limit is treated as before.

Real processes with the kernel's TCP, 8 viewers on each link for 55 or 60 s, one run each, while seeders fail:

| rule | 10%, 100 ms, 20 Mbit/s | 3%, 150 ms, 5 Mbit/s | 5%, 150 ms, 3 Mbit/s | 1%, 100 ms, 2 Mbit/s |
| --- | --- | --- | --- | --- |
| Before | 20 of 420 | 36 of 407 | 208 of 402 | 260 of 398 |
| **Only while falling behind** | **2 of 421** | 38 of 409 | 210 of 400 | 257 of 398 |
| On cores near saturation: before | 24 and 26% | 23 and 27% | 60 and 68% | 68% |
| There, the least delay must be 0.5 of the window | 1.7% | | | |
| There, 0.7 of the window | | 50% | 97% | 72% |
| There, that rule except after 1.5 s of a full window or a recent limit | 23% | 26% | 62% | 68% |

The rule on the least delay passed all tests of the model, and would have been kept without the kernel's runs. The model has no congestion window, so its slow links queue all of the window.
The exception for a recent limit probably failed because the start fills the window, and the first false limit then renews itself.

**Tests.** `ReliableTransportTest.RetransmissionsOfANearLinkDoNotPassForAQueue` skips 1 of 384, from 5. `SkipReasonIsNotCongestionOnAFastLink` was an expected failure.
