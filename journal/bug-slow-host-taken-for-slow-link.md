# A seeder on a slow host underestimates its link (open)

Found in a benchmark that slowed each send. Idle seeders then refuse viewers, and `status` shows too little capacity.

**Cause.** The uplink's rate follows from the gaps in a train of probes. If the host takes longer to send a probe than the
link does, those gaps measure the host; see [capacity-estimator.md](capacity-estimator.md).

**Fix.** None was tried.

**Test.** `KnownIssueTest.SlowHostIsTakenForASlowLink`, an expected failure.
