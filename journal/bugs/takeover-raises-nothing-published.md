# A takeover without loss raised `BraidcastNothingPublished`

Found by an independent test of the operator's tools (`takeover_raises_nothing_published_alert`). The critical alert fired for
5, 10 and 29 s at scrape intervals of 15, 30 and 60 s, while viewers skipped nothing.

**Cause.** The old publisher's rate ends at its first failed scrape, when the standby's latest sample can still precede the takeover.

**Fix.** A record keeps who published last, and when. The alert waits until every other publisher has a sample from 10 s after
that. So must each target that is down, which may be a standby that has just started. Waiting for all targets would delay the
alert for streams without a standby too.

**Cost.** With a standby or a target that is down, the alert fires up to one scrape interval and 5 s later.

**Test.** `test_a_takeover_does_not_raise_the_publication_alert`, of whose 18 cases 15 failed before, and
`test_a_failed_takeover_raises_the_publication_alert`.
