# The library's example command skipped segments

Found by an independent test of the clients (`library_example_skips_with_ffplay`). It skipped 4 of 40 on loopback.

**Cause.** It lacked the ffplay options that the page on players explains.

**Fix.** It has them.

**Test.** `test_ffplay_commands_limit_its_probing`.
