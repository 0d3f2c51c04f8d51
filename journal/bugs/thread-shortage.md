# A passing shortage of threads ended every seeder

Found by an independent test of the pool (`seeders_exit_when_thread_creation_fails`). Two seconds at the process limit
ended all seeders of a machine.

**Cause.** Each scan of the interfaces starts a thread, and nothing caught its exception. Name lookups, neighbor
queries, SRT listeners and the first revocation did the same.

**Fix.** `start_detached_task` returns an invalid future, on which its callers try again, and repeats a task that lacked
memory. A scan that fails for lack of descriptors keeps the previous addresses. The revocation file's thread starts with
the process.

**Test.** `DetachedTaskTest`.
