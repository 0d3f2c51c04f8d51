# A WebSocket viewer overloaded new connections, and took loss for a queue

Found in the same traces as [BBR's pacing](bbr-paces-at-the-mean-rate.md). Figures are from the kernel's TCP at 10% loss, 300 ms and 20 Mbit/s, with that fix, unless they name the model. Each is one run, and a viewer's skips are correlated.

## The first segments

More than half of the skips fell in a viewer's first 12 s. Its first four connections each got two to four parts, in slow start, and the four that opened a second later could take none of them.
A connection now takes one part, and two more packets for each that it has delivered. Until the viewer plays, a range is half a part.

| rule | missed of the first six segments, 40 viewers |
| --- | --- |
| None | 15 of 238 |
| No copies before the first segment plays; only single ones | 18 of 238; 29 of 236 |
| Twice the window | 17 of 239 |
| A first segment that has not begun | 26 of 238 |
| Ranges of 32 or of 16, always | 26 of 239; 82 of 236 |
| The limit for each connection | 9 of 240 |
| **That, and ranges of 32 until the viewer plays** | 2 of 237 |

The test is `NewConnectionTakesOnePartInItsFirstRoundTrip`.

## A false limit, with the reason `congestion`

Two of six traced later skips came from a window that had taken the link for the limit. Its samples were Statuses, which wait for the pacing and all retransmissions of their burst. The sample is now the burst's first packet.
The link counted as limited at 13 of 947 and 15 of 945 segments before, and at none of about 3,400 after. At 5 Mbit/s, 3% and 150 ms, this change alone gave 31 skips of 560 for 57 of 557.

The benchmark had hidden a difference: `load` reads a message's datagrams as they arrive, and a browser only once the whole burst has. A message is now one TLS record, so both see the same. Browsers were not measured.
The reason `congestion` now also needs a measured rate below the stream's, instead of below 1.5 times that. A false limit lowers that rate too, so it can still give the reason: the model's 6 Mbit/s with 10% loss did for 6 of 384 segments, before this last change.
The tests are `RetransmissionsWithinABurstDoNotPassForAQueue` and `EachMessageFitsOneTlsRecord`.

## A longer route

After a step from 20 to 300 ms, the window of eight old round trips held back the very requests whose delay would have shown the new route. The model's figures are skips of 768 at 10% loss.

| rule | model | side effect |
| --- | --- | --- |
| None | 36 | |
| The route's delay comes from the path that was heard last | 0 | One retransmitted request then hides a queue. The kernel's 5 Mbit/s link skipped 62% instead of 6%. |
| From the last two paths | 7 | With the next rule, that link skipped 15%. |
| An unreduced window lasts at least 1.5 s | 7 | The audit's fades cost 115 segments in three seeds, instead of 91. |
| An unlimited window holds 1.5 s of the stream | 9 | A link that slows to 3 Mbit/s plays 75 of 128 instead of 96. |
| **1.5 s only while a request is delayed by over a round trip** | under 2% in the test | None: the fades cost 82. |

The test is `LongerRoundTripOfALossyLinkDoesNotPassForAQueue`, whose expected failure became a limit of 2%.

## Also dropped

- Counting a job's time from its part's ingest, instead of from the first evidence of that part: 2.06 wire bytes per media byte, and 60 skips of 1,091 for 16 of 1,819 (without BBR's restart).
- Treating a connection as stalled when one of its copies is overtaken, and requesting three round trips ahead: no gain beyond noise.

## What stands in the way

The first request for media leaves after five round trips (TCP, TLS, the upgrade, Hello and the opening request), or 1.5 s. Only 35% of the connections (0.9^10) get that far without a timeout of 0.5 to 1 s.
The first segment that counts is due 5 to 6 s after the join, so it must cross connections in slow start within 3.5 to 4.5 s at best. That is an explanation of the late starts, and no proven bound.

Later skips have no bound above 1e-3. One of a part's 64 packets needs k or more retransmissions with probability 1 - (1 - 0.1^k)^64: 47%, 6% and 0.6% for two, three and four. The last part has 2.95 s. If a round takes 0.35 s, and a timeout 0.5 s and then 1 s,
a copy after 1.2 s fails about one time in ten, and the original a few times in a thousand. That estimates 1e-4 to 1e-3 a segment for an ideal scheduler with single copies.

## The final runs, two of which are unexplained

| build | case | viewers, duration | skipped | late starts | after 15 s |
| --- | --- | --- | --- | --- | --- |
| 853588a2 | `10%` | 18, 132 s | 18 and 31 of 2,281 | 8 and 6 | 8 and 11 |
| dc5f615d before its last rebase | `10%` | 36, 140 s | 12 of 4,848 | 8 | 3 |
| f449dd17 before its last rebase | `10%` | 36, 140 s | **960 of 4,848** | 12 | 944 |
| That | `match` | 80, 230 s | **9,151 of 18,079** | 60 | 8,968 |
| Those two builds | `match` | 30, 40 s | 0 of 1,094 and 1 of 1,093 | 0 and 1 | |

The two collapses were not traced, and their skip reasons were not recorded. The older build ran beside the first of them with half as many viewers, and did not collapse.
The cores also ran other work, so `load` or the link emulator may have lacked CPU time. The other suspects are the conditional window, BBR's restart in long runs, and the commits that the rebase added.

They were then repeated with the code of b855270b and of 853588a2, one run each.

| case | 853588a2 | b855270b |
| --- | --- | --- |
| `10%`, 36 viewers, 140 s, on cores with little other work | 122 of 4,846 | 19 of 4,846 |
| `match`, 80 viewers, 50 s | 1,573 of 3,628 | 1,155 of 3,653 |
| `match`, 80 viewers, 230 s | not run | 14,362 of 18,044 |

So the first collapse did not recur, and the second is no regression. Its cause was [the one emulator of all 80 links](link-emulator-saturated.md).
