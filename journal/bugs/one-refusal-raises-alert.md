# One refusal raised the critical alert at long scrape intervals

Suspected by an independent review of the alert rules, and reproduced with `promtool` at 30, 60 and 120 s.

**Cause.** `BraidcastViewersRefused` relied on a refusal leaving its 15 s range before 15 s had passed. With fewer samples
the rule uses the last two, whose difference lasts for a whole interval.

**Fix.** It also needs over three refused retries within 5 minutes, which a waiting viewer causes within 18 s. A threshold
on the rate would fluctuate for a single viewer at 10 s. At long intervals, a short wait of several viewers still raises
the alert: two samples do not show how long it lasted.

**Test.** `test_a_momentary_refusal_raises_no_alert` and `test_one_viewer_that_retries_at_the_longest_delay_raises_the_refusal_alert`.
