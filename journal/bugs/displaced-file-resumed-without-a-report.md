# A file that a split had displaced resumed without a report

Found by an independent test on real processes (`core4_split_with_waiting_broadcast_loses_file_unreported`), and also in 0.4.0. The file's site was cut off for 8 s, and a waiting broadcast began on the other side.
The file then resumed after what only its own site had had, and the other viewers reported nothing of those 8 s.

**Cause.** The file resumes on a new timeline at position 0, and the cursor relates that only to the broadcast in between.

**Fix.** The viewer keeps its last played commit of each recent file. If a timeline begins beyond that offset, it reports the difference of the timestamps as an estimated skip, less what it has already reported, and a gap without a maximum.
Resuming at the majority's offset instead would repeat those seconds for the other side's viewers.

**Limit.** A recorder does not save those commits, so one that restarts in between reports nothing.

**Test.** `DisplacedFileTest.ReportsWhatOnlyTheOtherSideOfASplitHasHad`.
