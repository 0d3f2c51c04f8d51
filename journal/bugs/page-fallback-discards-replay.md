# A change between the viewer and HLS discarded the replay

Found by an independent test (`outage_discards_replay_for_hls`). A manual test added that "N s behind" counted down during an outage.

**Cause.** Each source had its own `LivePlayer`. The time behind was measured from the end of the received media.

**Fix.** One player serves both sources, and a change is a break in its timeline. HLS starts after the program time that the player already
has. The time behind is measured from the live position, unless the stream has ended.

**Test.** `test_replay_outlasts_both_changes_of_the_source`.
