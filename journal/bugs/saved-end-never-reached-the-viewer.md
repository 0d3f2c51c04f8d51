# A saved end never reached the viewer

Found by an independent test (`saved_end_never_reaches_the_viewer`).

**Symptom.** A viewer missed the end of its stream, and the seeders restarted or the lease expired. It never exited, and 6 s had no report.

**Cause.** Seeders used their saved final commits only for publishers. A Welcome takes its commit from the window, and a named stream had no replica at all.

**Fix.** The viewer sends its newest commit in an EpochReport to a seeder without the stream, and that answers with the final commit of the same timeline. `Server` does so on every thread, from the host's state.

**Rejected.** A saved end in every Welcome would show an old end to new viewers, and a commit is too large for an extension of the Refusal. The first version answered in `Seeder`, which cannot reach a browser whose session is on another thread.

**Cost.** None on the wire: both messages existed, and a viewer of 0.4.0 ignores the answer.

**Tests.** The three `StreamBoundaryTest.ViewerLearnsAMissedEnd` cases.
