# Unloading the library could crash the application

Found by an independent test of the clients (`library_close_leaves_lookup_thread`), with `dlclose` during a DNS outage.

**Cause.** A name lookup cannot be canceled, so its thread outlives the viewer and returned into unmapped code.

**Fix.** The close waits for the lookup. The library is also linked with `-z nodelete`, for the thread's last
instructions.

**Test.** `test_services_and_library_deliver_the_stream` checks the flag.
