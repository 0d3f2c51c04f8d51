# An interrupted `keygen` left a partial key set

Found by an independent test of the operator's tools. After SIGINT only `publisher.key` existed, and the next `keygen`
refused the directory. `token --output` and `issuer-key` could leave an incomplete file in the same way.

**Cause.** The files were removed only after an error, not after a signal.

**Fix.** `create_secret_files` defers SIGINT, SIGTERM, SIGHUP and SIGQUIT, removes the files that it has created, and
then ends by that signal.

SIGKILL or a power loss still left such a set, and a retry could not delete it: a lone `publisher.key` is also what a
publisher's machine holds. That key is now named `publisher.key.incomplete` until the other files are durable. A retry
that finds it derives their texts from it, and removes the files that match. A lock on the directory protects a
concurrent run. Renaming a temporary directory would be simpler, but only works for one without other files.

At first, a run that found the directory locked still created its files, and the lock's holder could remove them as a
killed run's, even after that run had reported success. An independent test of the fix found it
(`concurrent_keygen_deletes_confirmed_keys`). Such a run now exits with status 2 before it creates a file.

**Test.** `test_interrupted_keygen_can_be_repeated`, the tests of killed and concurrent runs beside it, and
`test_interrupted_command_leaves_no_output_file`.
