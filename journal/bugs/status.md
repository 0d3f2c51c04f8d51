# `status` misreported the pool

Found by an independent test of the operator tools (`status_omits_live_seeders`,
`status_reports_spare_capacity_of_full_pool`, `status_lists_dead_seeders_as_accepting`). It omitted small, draining and
unregistered seeders, and called full and dead ones accepting.

**Cause.** It asked as a viewer, so members were drawn by cap, and offers included what its token could displace. It
dropped addresses without a member record, and one answer made a seeder live for good.

**Fix.** A survey's Hello has a flag, and gets a uniform sample and only the free rate. Addresses are merged by process
ID. Seven unanswered Hellos in a row make a seeder silent.

**Test.** `PoolSurveyTest`.
