# An upgraded service could start with its old unit

Found by reading the package, in an independent test of the operator tools. The unit of 0.1.0 has no `StateDirectory`,
so a newer server under it cannot save revocations.

**Cause.** No script of the package ran `systemctl daemon-reload`.

**Fix.** Its postinst and postrm do.

**Test.** `test_installation_reloads_the_units_and_restarts_no_service`, with a mock of `systemctl`. Under systemd 252
in a Debian 12 container, tests/e2e/check_package_upgrade.py passes from 0.1.0 and from 0.2.0, and fails for an upgrade
from 0.1.0 to 0.2.0, which lacks the fix. In a joint restart, `watch` can meet the old seeder that is still draining, and
exit with the version error; systemd restarts it 1 s later.
