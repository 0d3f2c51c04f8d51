# After a split, `publish` failed although the stream was complete (open)

Found by an independent test of the core. The standby's side of a split had two seeders for 5 s. It then took over, skipped the overdue
part of its pipe, and kept the stream after the split. It exited with 1, although the other side had published that part and all viewers had played it.

**Cause.** `InputCoverage` counts the skipped bytes as missing, and nothing brings the lower epoch's commits to the publisher of the higher.

No fix was tried. It needs a way to fetch those commits after the split, and status 0 without them would hide real losses.

**Test.** The expected failure `PublisherReturnTest.KnownIssueStandbyFailsAfterASplitAlthoughTheStreamIsComplete`.
