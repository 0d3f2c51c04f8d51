# An upgraded service could start with its old unit

Found by reading the package, in an independent test of the operator tools. The unit of 0.1.0 has no `StateDirectory`,
so a newer server under it cannot save revocations.

**Cause.** No script of the package ran `systemctl daemon-reload`.

**Fix.** Its postinst and postrm do.

**Test.** `test_installation_reloads_the_units_and_restarts_no_service`, with a mock of `systemctl`. It was not run
under systemd.
