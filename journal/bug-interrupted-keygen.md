# An interrupted `keygen` left a partial key set

Found by an independent test of the operator's tools. After SIGINT only `publisher.key` existed, and the next `keygen`
refused the directory. `token --output` and `issuer-key` could leave an incomplete file in the same way.

**Cause.** The files were removed only after an error, not after a signal.

**Fix.** `create_secret_files` defers SIGINT, SIGTERM, SIGHUP and SIGQUIT, removes the files that it has created, and
then ends by that signal.

**Still open.** SIGKILL or a power loss leaves a partial set, which has to be deleted. No key of it has been used. A
retry cannot do that itself: a lone `publisher.key` is also what a publisher's machine holds. Renaming a temporary
directory would be atomic, but only for a directory that has no other files; it was not tried.

**Test.** `test_interrupted_keygen_can_be_repeated`, whose SIGKILL case is an expected failure, and
`test_interrupted_command_leaves_no_output_file`.
