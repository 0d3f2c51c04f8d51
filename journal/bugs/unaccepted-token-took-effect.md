# A token took effect before the seeders had accepted it

Found by independent tests (`refused_renewal_ends_origin`, `refused_renewal_replaces_library_token`). An expired token ended an origin with `--streams`, failed a list request, and replaced the valid token in a switch.
By reading, `load` started its later viewers with it too, and a superseded renewal got no answer in the library.

**Cause.** To let a request follow a renewal at once, lists and switches used the pending token.

**Fix.** Only `Viewer::finish_renewal` installs a token. A list waits for a pending renewal, and then uses the token that results. `Viewer::switch_stream` knows only the accepted token, and the library queues a switch that needs the pending one.
The later viewers of `load` start with an accepted token and renew it. The library answers a superseded renewal with `RENEWAL_FAILED`.

**Cost.** A list, or a switch that needs the new token, takes one round trip longer, or about 2 s if that token is refused.

**Tests.** `StreamSwitchTest.ListDuringARenewalUsesTheTokenThatResults`, `SwitchUsesANewTokenOnlyOnceItIsAccepted`, `test_c_library_lists_switches_and_renews` and `test_cdn_serves_each_stream_only_to_its_fans`.
