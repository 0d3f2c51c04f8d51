# Some numbers were still octal, and a cut event file was refused

Found by an independent test of the operator tools. `sim --seed 010`, `sim --threads`, `lab --start-time-ms` and
`--count +010` were read as octal. `--events` refused its own file if a crash had cut the first line short.

**Cause.** Those options lacked the transform that removes leading zeros, which also missed a sign or a space. The
pattern of an event file required two whole keys.

**Fix.** All integer options share the transform. The pattern accepts a first line that ends within those keys.

**Test.** `test_scenario_options_are_decimal` and `test_event_file_with_an_incomplete_first_line_is_accepted`.
