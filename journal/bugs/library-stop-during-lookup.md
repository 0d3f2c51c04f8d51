# `braidcast_stop_viewer` waited for a name lookup

Found by an independent test of the outputs (`library_stop_waits_for_a_name_lookup`). A blocked read returned after 10
s, with an error.

**Cause.** The stop was a task for an event loop that starts after the lookup.

**Fix.** During the lookup, a stop queues the end directly.

**Test.** `CApiTest.StopEndsAReadDuringANameLookup`.
