# A new stream key made honest seeders look corrupt

Found by an independent test (`replacing_key_flags_honest_seeders`).

**Symptom.** When the next stream began with a replacing key, viewers reported their senders, and one was flagged for 600 s.

**Cause.** Viewers ask for the certificate every 12 s, and took any signature that they could not verify for corruption. So did a seeder whose catalog lagged.

**Fix.** On a named stream, such a record counts as lost and triggers a Hello to its sender. It is corruption only after eight of those have brought no new key. Requests are counted
instead of time, so that an outage does not use up the allowance. A first test with one viewer passed without the fix; it took eight, which ask at different times.

**Cost.** A dishonest seeder can send forged manifests for 2 s before it is left. They are never played, and a wrong data packet still counts at once.

**Tests.** `KeyReplacementTest.KeyThatSignsBeforeViewersKnowItMakesNoSeederCorrupt` and `SenderReputationTest`.
