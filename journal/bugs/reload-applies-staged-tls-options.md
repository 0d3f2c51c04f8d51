# A reload applied TLS options that take a restart

Found by an independent test (`reload_applies_tls_settings_that_need_a_restart`). After SIGHUP, the seeder presented a certificate for another name, or no TLS.

**Cause.** The reload checked the certificate against the edited options, and installed it in the running listener.

**Fix.** It reads the files of the running options, and checks them against the running host.

**Cost.** New file names take a restart, as the log already said.

**Test.** `test_sighup_keeps_the_tls_options_that_take_a_restart`.
