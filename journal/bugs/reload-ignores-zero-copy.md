# A reload gave no warning for a changed `zero-copy`

Found by an independent test (`reload_ignores_zero_copy_without_warning`).

**Cause.** Only `on` excludes `--packet-ring`, so the parser cleared the option for `auto` and `off`, and a reload compared two empty values. **Fix.** It removes the exclusion instead.

**Test.** `test_seeder_applies_nothing_of_a_bad_file`.
