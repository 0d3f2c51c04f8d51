# Restoration that needs most of a link is late (open)

The scenario search finds it in 19 of seeds 1 to 100 of `--ranges tight`, where one or two holders restore the window without a
publisher. The third copy of the last segment takes 2.05 to 2.92 s instead of 2 s.

**Cause.** In 15 of the 19, sending the window once takes 1.4 to 1.8 s of the holders' links. The invitation and the handshake
come before that, and repairs and forwarding after it, on round trips of up to 120 ms.

| attempt | failing scenarios |
| --- | --- |
| Segment sets that no longer truncate | 19 |
| Three times as much requested beyond one round trip | 19 |
| No penalty for a saturated peer | 19 |
| Jobs move to another sender after 300 ms, not 100 ms | 19 |

The last three were not kept. This does not show that no fix exists: a holder that sent first copies before the handshake would
save round trips, but would send media to addresses that have not asked for it.

**Test.** `KnownIssueTest.RestorationThatNeedsMostOfTheLinkIsLate`.
