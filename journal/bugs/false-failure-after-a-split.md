# After a split, `publish` failed although the stream was complete (open)

Found by an independent test of the core. The standby's side of a split had two seeders for 5 s. It then took over, skipped the overdue
part of its pipe, and kept the stream after the split. It exited with 1, although the other side had published that part and all viewers had played it.

**Cause.** `InputCoverage` counts the skipped bytes as missing, and nothing brings the lower epoch's commits to the publisher of the higher.

**Why those commits would not suffice.** The standby's own epoch signs the gap, so a viewer that reaches only its side skips that part.
In the simulator, all commits of both sides are identical whether the viewer plays all 20 s or skips 4 s
(`PublisherReturnTest.ViewerOnTheStandbysSideOfASplitSkipsWhatOnlyTheOtherSidePublished`). No record tells a publisher which seeders a
viewer reached, so status 0 would hide that loss.

**Test.** The expected failure `PublisherReturnTest.KnownIssueStandbyFailsAfterASplitAlthoughTheStreamIsComplete`.
