# `load` passed refused viewers, and failed a lowered cap

Found by an independent test of the operator tools (`load_passes_with_refused_viewers`,
`load_applies_new_cap_to_earlier_requests`).

**Cause.** The checker expects nothing of a viewer that joins in the last 5 s. It compared requests with the newest cap
of an address.

**Fix.** A viewer that has warned of an obstacle and has not started fails the run. Each job keeps the cap that held at
its request.

**Test.** `test_refused_viewers_fail_a_short_run`, `RecorderTest.LowerCapDoesNotApplyToEarlierRequests`.

The same test noted that a signal before all viewers had joined passed, that `sim` ignored a failure to print its
summary, and that `lab` found an unwritable report path only after the run. Each is now an error.
