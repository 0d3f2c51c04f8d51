# Wrong statuses and messages of the commands

Found by an independent test of the operator tools (`full_disk_exit_status`, `revoke_confirms_token_of_other_keys`). A full disk gave status 2,
`revoke` confirmed a token of other keys, and the log showed most of a token that had a space in it.

**Cause.** Every file error was a usage error. `revoke` read only the ID. Redaction ended at the first character outside
a token's alphabet.

**Fix.** `throw_file_error` selects the status by `errno`, also for reports. `revoke` compares the public keys. Long
words outside paths that have many letters of both cases are redacted too.

**Test.** `test_failed_write_is_no_usage_error`, `test_revoke_fails_unless_two_servers_have_saved_the_revocation`,
`LogTest.RedactsATokenWithASpaceInIt`.
