# Media that had waited in a publisher played after its deadline

Recorded as "by design", and shown on real processes by an independent test (`catching_up_publisher_plays_after_the_deadline`): the first segment played 4.85 s after its first byte.
Simulated viewers played up to 8 s late.

**Cause.** A publisher added its own waits to the ingest times that it signed: the wait for a primary, and the wait for a comparison with the stream. [Earlier fixes](standby-loses-input-while-waiting.md) had chosen that
over a skip, but the promise is to stay within the live delay or jump forward.

**Invariant.** Live input is never due later than at this publisher or at its predecessor. A file has no live edge, and keeps the earlier rule. So does [a new feed after a restart of all servers](new-feed-lost-after-a-restart-of-all-servers.md).

**Steps.** All figures are simulated.

| step | result |
| --- | --- |
| No backlog for any live input | Ten tests failed. Five of them have a standby whose feed is earlier than the primary's, and lost media at a plain takeover. |
| A successor starts from its predecessor's deadlines, but adds no wait of its own | Those five pass. No viewer is later than if the predecessor had lived. |
| A feed that starts after a restart of all servers, with a new clock, begins its timeline at once | It waited until its timestamps had passed those of a viewer's commit, although only the viewers had digests to compare it with. The two tests of that wait lose nothing, and are no longer late. Reverted, because viewers without those digests lost media. |
| The wait for a primary ends after half of `--live-delay-ms` | No effect, because a publisher takes at least 4 s for that delay. Reverted. A wait of under 1.5 s also lets a fallback start before the primary. |

| seeds 3000001 to 3001000 | scenarios that break `live_edge` | `recovery` | `deadline` | skipped segments |
| --- | --- | --- | --- | --- |
| `continuity`, before and after | 11 and 0 | 43 and 43 | 5 and 4 | 13,442 and 13,442 of about 92,000 |
| `copies`, before and after | 33 and 0 | 58 and 59 | 15 and 12 | 13,513 and 13,601 of about 93,900 |

A part of that fall is the checker's. It dated each segment by its own publisher's feed, so it counted the second step's takeovers as late. Once the later copy has been published, it now uses that copy's arrival.

**Cost.** Three waits now cost reported skips instead of delay.

| case | skipped |
| --- | --- |
| A standby without a primary starts with its feed, and a viewer's delay is 2 s. | The first segment |
| The primary dies while a live standby waits for it, after a restart of all servers. | Up to 2 s |
| A restarted publisher has another encoder, whose timestamps are 30 to 42 s behind the stream's. | Up to 9 s |

In each, the wait is needed by a history with the same input: a primary that does start, or a copy that is that late.

**Tests.** `SuccessionTest.WaitForAnAbsentPrimaryMovesNoDeadlineOfALiveFeed`, `StandbyPublishesAllUnexpiredInputThatWaitedForAFailedPrimary` and `OtherEncoderLosesOnlyWhatExpiresInTheComparisonWithAVeryLateCopy`.
They replace three tests that required the late playback, and assert both the exact loss and the deadline.
