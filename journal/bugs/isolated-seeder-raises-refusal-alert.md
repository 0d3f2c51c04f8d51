# One seeder could raise or suppress the alert for refused viewers

Found by an independent test of the operator's tools. An isolated seeder raised it in a pool with room for 700 more
viewers (`isolated_seeder_raises_refusal_alert`). A seeder behind a firewall suppressed it while 65 of 200 viewers never
started (`unreachable_seeder_hides_refusal_alert`).

**Cause.** The rule inferred refusals from the sum of the offers, which includes those that no viewer can reach, and from
the share of Hellos without an offer. Most Hellos are playing viewers' probes, and a full seeder often offers a fragment.

**What failed.** Counting that share only while half of the seeders offer nothing fixed the first case alone.

**Fix.** Only a viewer knows that all its offers are too small, so its Hellos now state that it waits. A seeder counts
one in `braidcast_seeder_refused_retries_total` if it accepts viewers and offers less than the stream's rate itself; a
viewer also waits while the seeders start. The alert follows that counter and shedding, and its four other conditions are gone.

**Cost.** One flag of the Hello. A full pool for which nobody waits raises only `BraidcastSeederNearCap`. Like a skip,
the flag is a token holder's own claim.

**Test.** `AudienceMetricsTest`, and in monitoring/alerts_test.yml, "viewers wait although a seeder that they cannot
reach is idle" and "one isolated seeder gets and refuses all Hellos of a settled audience".
