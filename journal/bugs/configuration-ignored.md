# Commands misread their configuration

Found by an independent test of the operator tools (`piped_config_is_ignored`, `leading_zero_makes_option_octal`, `config_value_overrides_command_line`). A
piped file was empty, so tokens had no limit, and a file's value could forbid an option of the command line. `--config
""` was ignored, and `--count 010` was 8.

**Cause.** toml++ seeks in its stream. CLI11 counts a file's values as given, even `false`, and reads octal numbers.

**Fix.** The text is read first, up to 1 MiB. Unset flags, and values that the command line excludes, are left out. An
empty path is an error, and leading zeros are removed.

**Test.** `test_piped_configuration_applies_below_the_command_line`, `test_unusable_configuration_is_a_usage_error`.
