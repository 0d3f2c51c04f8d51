# A bootstrap seeder that moved to another pool merged the two

Found by an independent test (`moved_bootstrap_seeder_merges_two_pools`).

**Symptom.** The catalogs merged, and a viewer played the other pool's match.

**Cause.** Summaries for a configured peer always had the pool tag 0, which every seeder accepts.

**Fix.** A seeder remembers the tag of each configured peer. Comparing that tag with its own was rejected: a seeder may join through any member, whatever that member's list is.
For the same reason, a seeder that starts with the moved address in `--peers` still joins both pools. It has the same inputs as one that is meant to join through that address.

**Cost.** A peer that restarts with an entirely different list must itself name a seeder of the pool.

**Tests.** `SeederReportTest.CatalogDoesNotFollowAConfiguredPeerIntoAnotherPool`.
