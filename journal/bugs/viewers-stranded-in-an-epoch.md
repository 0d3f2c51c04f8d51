# Viewers stayed in an epoch that had stopped

Independent tests of the pool left viewers without any event beside healthy seeders: `site_failure_before_first_commit_stops_viewers`,
`failure_of_restarted_site_stops_viewers` and `restart_with_earlier_clock_stops_viewers`. In `split_standby_without_feed_costs_segments`
and `returning_standby_site_discards_intact_media`, a standby without a feed cost media that the active publisher had.

**Cause.** An ingest record raised a viewer's epoch, but only a commit could be passed back, under conditions that omitted cases.
Any higher epoch fenced a publisher, also one that published nothing. Anybody could replay a commit to force a takeover.

**Fix.** A Reminder carries either record, to any seeder with a lower epoch. It needs a token and names its recipient. A publisher
passes a stopped epoch at once, and publishes the last seconds again for the viewers that return. A standby whose feed has just
stopped waits. Publishers save their epoch, so a clock that is behind no longer lowers the numbers. docs/protocol.md has the rules.

Simulated, seeds 1 to 300 of `bench/search_scenarios.py --ranges split`. Other fixes landed between the rows.

| version | skips of 161,994 | scenarios that break `recovery` | `deadline` | `integrity` |
| --- | --- | --- | --- | --- |
| 0.2.0 | 3,042 | 38 | 18 | 80 |
| Reminders with ingest records | 2,895 | 31 | 9 | 80 |
| Commits of the lower epoch no longer postpone them, which was a mistake of the first version | 2,689 | 25 | 6 | 78 |
| The new epoch begins at once, not after 1 s | 2,260 | 18 | 4 | 63 |
| It continues after its own last commit (replaced) | 2,336 | 23 | 5 | 66 |
| It continues after its oldest playable one | 2,165 | 17 | 5 | 46 |
| Also if the stopped epoch had no commit | 2,069 | 11 | 4 | 47 |
| Waiting 1.5 s for a first commit, not 1 s (not kept) | 2,086 | 13 | 4 | 46 |

**Open.**

- `integrity` counts later media under a lower number. Two sides that exchange nothing cannot both stay above each other's
  numbers, and neither can tell whether the other is alive. Only stopping one side would avoid it, and then a site's failure would stop the stream.
- In the traced `recovery` cases, the higher side had failed with the only copies of its last segments, or viewers changed between two encoders and
  waited for a keyframe. Four scenarios report a skip 2 to 3.2 s late.
- A viewer with a token can still force a new epoch in a split, every 2 s. Its claim cannot be told from that of a viewer which
  has lost the higher side. As the strongest form of any limit on that claim, publishers were made to ignore it. `SplitTest` then had 4 violations of `recovery` in
  `SegmentsOfAStoppedEpochArePublishedAgain` and 8 skips in `SiteThatIsCutOffWithItsFeedCostsNothing`, and the false reports still forced further epochs. They carry a genuine commit of the higher epoch,
  which a publisher must exceed once it hears no more of it. The change was reverted.

**Tests.** `SplitTest`, `SeederTest.ForwardsTheIngestRecordOfAnAuthenticReminderOnly`, `ProgressTest.PassesAStoppedEpochAtOnce`,
`InterruptedStandbyTest`, `SavedEpochTest`, `EpochFileTest`.
