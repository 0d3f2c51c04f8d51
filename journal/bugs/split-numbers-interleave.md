# A split publishes later media under lower numbers

Recorded as a limit, and shown on real processes by an independent test (`split_publishes_later_media_under_lower_numbers`). It is still open. No viewer plays media out of order.

**Cause.** An epoch's numbers are consecutive, and each side of a split keeps its epoch. Neither can stop, because it has the same input if the other has failed (`SplitTest.SplitAndFailureOfTheOtherSideGiveTheSameNumbers`).

**Failed attempt.** Numbers that follow the clock would be right in both histories, and an epoch's first number is the time. So a publisher that reached at most half of the pool began a new epoch after each commit.
The script then passed, with no step back. Viewers paid for it, probably because each epoch is a takeover to them, and they never return to a lower one.

| seeds 3200001 to 3200100 of `split`, simulated | skipped of 53,995 segments | scenarios that break `integrity` | `recovery` | `deadline` |
| --- | --- | --- | --- | --- |
| As built | 506 | 21 | 2 | 2 |
| An epoch for each segment | 2,570 | 3 | 25 | 17 |

It would also last for as long as a site is down. It was not committed. Numbers that follow the clock within an epoch need another wire version, because viewers take an unused number for a gap.

**Test.** `SuccessionTest.KnownIssueSplitPublishesLaterMediaUnderLowerNumbers`.
