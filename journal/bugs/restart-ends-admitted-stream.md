# A rolling restart or a pause of the encoder ended an admitted stream

Found by an independent test (`rolling_restart_ends_admitted_stream`).

**Symptom.** Four streams were admitted at 45% of the memory and rose to 54%. Each restarted seeder refused the last one, and its publisher exited. A pause of 36 s did the same.

**Cause.** Whether a stream was new followed from the age of the replica's window, so a new process or an empty window applied the 50% limit again. The same reset made a restarted
seeder take a faulty rate for the admitted one.

**Fix.** `StreamAdmission` belongs to the catalog's entry, and seeders report it to each other. A pause keeps the reservation. Where no peer can report, as after a restart of all
seeders or beside 0.4.0, the signed position shows that the stream is old. See [the design](../stream-admission.md#admission-across-restarts).

**Cost.** Three bytes for each stream in a summary. A paused stream blocks its share.

**Tests.** `StreamAdmissionTest.RestartsEndNoAdmittedStream`, `PauseOfTheEncoderKeepsTheAdmissionAndTheReservation` and `RestartedSeederKnowsTheAdmittedRateOfAFaultyStream`.
