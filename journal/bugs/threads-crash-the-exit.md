# A running thread could crash a process during its exit

Found by ThreadSanitizer, as a rare race in the unit test of a stalled disk. That test was first changed to wait for the thread,
which hid two faults of the product. `watch` ended with SIGSEGV if its disk resumed during the exit, and so did an application
that exited just after it had replaced a library viewer.

**Cause.** `exit` frees OpenSSL's global state, and a thread's first SHA-256 fetched the algorithm from there. The logger is destroyed in the same way.

**Fix.** The executable ends with `_exit`, which covers all its detached threads: the output, the log, the events and the lookups.
The library cannot choose how its application exits. So SHA-256 uses OpenSSL's functions that have no global state, and the logger is never destroyed.

**Wrong guess.** The first two reproductions did not crash. A thread that has hashed before keeps its algorithm, and a preloaded
library's destructor ran before OpenSSL's cleanup.

**Cost.** OpenSSL 3 calls those functions deprecated. No exit handler runs, so `main` flushes standard output and the log, and calls
LeakSanitizer itself. `quick_exit` was tried first, but loses ThreadSanitizer's exit status. No static object of the project owns a file or a process.

**Test.** tests/e2e/test_exit.py. `FileOutputTest.NeitherEventsNorTheExitWaitForAStalledDisk` no longer waits for the thread.
