# `token --operator=false` dropped a configuration file's viewer limit

Found by an independent test of the operator's tools. The tokens were unlimited, without a message. Likewise
`seed --zero-copy off` dropped a file's `packet-ring`, and `lab --dedicated-publisher=false` required `--hosts`.

**Cause.** CLI11's exclusions and requirements depend on whether an option has a value, not on the value. The fix that
let the command line override a file's conflicting keys used the same test.

**Fix.** An option whose value turns it off clears itself before any constraint is evaluated, wherever the value came
from. That replaces the special case for `false` in a file. A key that another option overrides is logged.

**Test.** `test_false_flag_excludes_nothing`, `test_only_enabled_options_constrain_others`.
