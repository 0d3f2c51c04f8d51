# A rolling restart raised `BraidcastAudienceDropped`

Found by an independent test of the operator's tools, in 11 of 12 pools at a scrape interval of 60 s, although all viewers played on.

**Cause.** A restarted seeder's rate omits what it counted between its last scrape and its exit, and one such sample stands for a whole interval.

**Fix.** While a seeder's latest sample shows a restart, the alert also needs the connections to have fallen by half.

**Cost.** If connected viewers stop playing during a restart, the alert is one scrape interval later.

**Test.** `test_restarts_of_seeders_are_no_drop_of_an_audience_that_is_connected`.
