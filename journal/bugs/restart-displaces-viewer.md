# A restart ended the other viewer of a token

Found by an independent test of the operator tools (`restart_displaces_other_viewer`).

**Cause.** A distant seeder dates the crashed viewer's last request later than a near one dates its successor's start,
so the two seemed to overlap.

**Fix.** A viewer counts only from 1.5 s after its start.

**Cost.** An excess viewer ends 1.5 s later.

**Test.** `ViewerCounterTest`.
