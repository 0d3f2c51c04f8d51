# One isolated seeder raised the alert for a full pool

Found by an independent test of the operator's tools (`isolated_seeder_raises_refusal_alert`). The pool had room for 700
more viewers.

**Cause.** The alert compared refused Hellos with all Hellos. A settled audience sends them only to seeders that it does
not use.

**Fix.** That ratio counts only while at least half of the seeders offer nothing.

**Test.** monitoring/alerts_test.yml, "one isolated seeder gets and refuses all Hellos of a settled audience".
