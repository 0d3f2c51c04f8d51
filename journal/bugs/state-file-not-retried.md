# A failed save of an epoch was not retried, and a shared one could decrease

Found by a review of `state_file.cpp`.

**Cause.** The thread dropped a text whose write had failed. It also compared the epoch and renamed the file in two steps, between which another publisher could save a higher one.

**Fix.** It retries each second, and holds a lock of the directory from the comparison to the rename. The temporary name is random, because processes in containers share their ID.

**Cost.** A process that is paused within those two calls delays the saves of the others.

**Test.** `RetriesAFailedSave` and `ComparesWithTheEpochThatAnotherProcessIsSaving`.
