# `BraidcastSeederUnreachable` fired in a pool without a fault

Found by an independent test of the operator's tools, in two of three runs with 16 seeders and 24 viewers.

**Cause.** The rule took a fall from a quarter of the expected connections to none for a fault. With a small audience, that is a fall from 2 to 4,
which ordinary changes of senders cause.

**Fix.** That branch also needs an earlier count of at least 10. After reported loss, `BraidcastSeederLinkLossy` fires for fewer.

**Cost.** No alert fires for a seeder with under 10 viewers that receives their Hellos while all of its replies are lost.

**Test.** `test_a_seeder_that_a_few_viewers_have_left_has_an_alert_only_after_loss`.
