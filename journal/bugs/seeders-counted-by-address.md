# One seeder counted as two

Independent tests of the pool on real processes found segments published with two copies
(`dual_stack_seeder_counts_as_two_holders`, `seeder_returning_from_relay_counts_as_two_holders`), a seeder asked for 1.3 times
its cap (`aliased_seeder_is_asked_for_more_than_its_cap`), and commits 1.3 s late (`two_publisher_addresses_delay_publication`).

**Cause.** Registrations, request budgets and votes were kept by address.

**Fix.** Heartbeats, their replies and Welcomes identify the process. A publisher has one registration for each, and a
viewer one connection, budget and vote. A relayed Heartbeat carries only a hash of the token, so a relay cannot displace a direct
registration. A seeder answers its peers under one address, also if two publishers list it differently.

**What failed.** Merging the sessions at the publisher made the last script worse: 34 of 40 commits were late. A publisher
sends from the address at which it last heard a seeder, so the second session kept moving the source of the feed. A seeder
now uses one address of each publisher at a time, and none of 40 is late.

**Cost.** 8 or 9 bytes in each of those messages, and 3 in a Hello.

**Tests.** `SeederRegistryTest.ProcessWithSeveralSessionsAndSourcesCountsOnce` and its neighbours,
`UnfedClientTest.UsesOneAddressOfAPublisherAtATime`, `SenderAliasTest`, `VerdictVoteTest`.
