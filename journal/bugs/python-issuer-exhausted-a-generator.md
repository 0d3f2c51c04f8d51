# The Python issuer made a token for the default stream from a generator

A lead of an independent test.

**Cause.** `_parse_prefixes` read `streams` twice, and a generator is empty the second time.

**Fix.** It makes a list first, and refuses an empty one. This has no cost. The Node module already refused anything but an array.

**Test.** `test_python_module_reads_streams_from_a_generator`.
