# A second failure in a split cost needless segments

`bench/search_scenarios.py --ranges split` found it: 10 of seeds 1 to 200 broke `recovery`. Now 7 do, and skips fell from 1,552 to 1,437 of 107,999.
Of 80 fresh seeds, the same four break it before and after, and skips fell from 432 to 406.

| seeds | cause | fix |
| --- | --- | --- |
| 132 | A publisher that passed a stopped epoch continued after that epoch's commits, whose only copies had failed. | It always continues after its own oldest playable commit. |
| 131, 193 | A site that restarts in a split has the same feed on its own timeline. Viewers that changed to it waited for a keyframe between consecutive bytes. | The digest decides across timelines too, if the ingest times agree within 800 ms. |

**Cost.** Two more scenarios, 31, publish later media under a lower number.

**Open.** In five of the seven, the sites have different encoders, so each change of sides loses part of a segment and may wait for a keyframe.
In seeds 19 and 176, distant viewers have just moved to the side that fails, and return too late. reports-in-a-split-network.md has the
scenarios that reported late.

Two other limits have no fix. A viewer's false claim that the higher side has stopped is the same message as a true one, and a limit per
token would strand the honest viewers that share it. A publisher whose clock is behind, that has lost its epoch file, and that reaches
no seeder with an epoch has no record of the earlier numbers until a viewer sends one.

**Tests.** `SplitTest.SegmentsOfAStoppedEpochArePublishedAgain`, `SplitTest.SameFeedOnTheTimelineOfARestartedSiteNeedsNoKeyframe`.
