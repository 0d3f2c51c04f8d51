# A paused process blocked the revocations of others

Found by the project's own review, and recorded as a limit of 0.4.0. A process that was paused with SQLite's lock kept all servers with the same state directory from starting and confirming. The default directory is that of the key, so servers on one machine often share it.

**Cause.** SQLite's locks have no timeout for their holder.

**Fix.** After 2 s, a server reads a copy of the file and its journal, which SQLite rolls back as after a crash. It saves new revocations in a file of their own, which every server loads, and which the next one that gets the lock moves into the main file.

Replacing the locked file would be simpler, but the paused process would later delete the new file's journal by name.

**Cost.** The first confirmation takes 2 s longer. A backup lacks the pending files, and so does a server of 0.4.0.

**Test.** `PausedServerTest` for each kind of lock, and `test_process_that_is_paused_with_the_lock_blocks_no_start_and_no_confirmation`.
