# The admission of an ended stream circulated among seeders

Found by an independent test, before the release.

**Symptom.** With wall clocks 250 ms apart, the next stream under an ended one's name was not new, and was published although it took over half of the memory.

**Cause.** Each seeder forgets the admission at its own Unix second, and adopted it again from a peer that had not yet done so. The simulated tests had equal clocks.

**Fix.** A seeder that has seen the admission expire adopts no rate until its window has media again.

**Cost.** None.

**Tests.** `StreamAdmissionStateTest.LateReportDoesNotRenewTheAdmissionOfAnEndedStream`.
