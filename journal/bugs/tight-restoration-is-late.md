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

A later trace counted the packets by priority in the nine failures of seeds 1 to 60. A sole holder sends at most 9% more than the first
copies at urgent priorities. Two holders send up to 22% more, and their clients cancel up to 54 first-copy jobs.
In six of the nine, the last first copy alone arrives after 2 s. With a sole holder, forwarding adds 0.1 to 0.9 s.

| attempt | failing scenarios | violations |
| --- | --- | --- |
| None | 9 | 49 |
| Jobs wait at the forwarding seeder before it announces the part | 8 | 42 |
| A first copy stays for 600 ms at a holder that is sending | 9 | 48 |
| No fallback job beside an own first copy | 9 | 48 |
| All three | 8 | 43 |

None was kept. In seeds 1 to 60 of `--ranges repeated`, 17 scenarios break `replication`, and 15 in version 0.2.0. With ten other seeds each,
the two additional scenarios fail in the same eight runs in both versions, so they are at the limit in both.

## Trains to failed members

A trace of the holder's bursts in the scenario of `restoration_takes_over_two_seconds` showed no duplicate, and a full link except for two pauses of 30 ms. Without a publisher, failed seeders stay
members. The holder sent its packet trains to them, and [paused its media](probes-paused-a-restoration.md) after each lost one. In a restoration, trains now go to the seeders that answer.
On eight simulated seeds, the mean time to the last copy fell from 2,107 to 2,060 ms, and the longest from 2,236 to 2,137 ms.
On real processes and a busy machine, the script still fails: 2.13 and 2.19 s, against 2.20 and 2.28 s.

**What stands in the way.** The 28 segments are 12,186 packets, which take 1.74 s of a cap of 70 Mbit/s. The first packet leaves about 0.2 s after the restart, after a probe, its challenge, the request and a
handshake at a round trip of 40 ms. Forwarding the last part takes about 0.1 s. Even if the first two round trips were saved, this cap would leave about 2% to spare, and 59 Mbit/s suffices only without any round trip.

**Tests.** `RestorationTest.FailedMembersDoNotPauseTheHolder`, and the expected failure `KnownIssueTest.RestorationThatNeedsMostOfTheLinkIsLate`.
