# A pipe that ran slightly fast was held for 10 s

Found as a lead by an independent test of the inputs.

**Symptom.** A writer at 1.3 times real time that started 2 s before the seeders was published 10 s late.

**Cause.** The probe for the live edge holds all input while the writer gains on real time, for up to 10 s. If the writer caught
up after several seconds, the held media was dated back, beyond its deadlines.

**Fix.** An active publisher ends the probe after 1 s if the writer is below four times real time. A standby probes as before.

**Cost.** The backlog of such a writer is delay until it has caught up, and is then released at 1.5 times real time.

**Test.** `PipePacingTest.WriterThatCatchesUpSlowlyIsNeitherHeldNorDatedBack`.
