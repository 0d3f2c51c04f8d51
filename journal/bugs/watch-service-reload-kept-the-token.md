# Reloading the watch service did not read the new token

A lead of an independent test, from reading.

**Cause.** The unit passed the token as a systemd credential, which is copied only at the start. The viewer renewed its old token, and logged success.

**Fix.** The token is among the files that a reload copies to the runtime directory. This has no cost.

**Test.** `test_watch_unit_reloads_its_token`, which runs the unit's commands without systemd.
