# Viewers with a long list of seeders all used the same few

Found by an independent test of the operator's tools. With all 40 seeders in `--seeders`, 80 viewers used 11 to 14 of them, and
`BraidcastSeederUnreachable` fired for the others.

**Cause.** A viewer probed the list in its order. The simulator and `lab` draw a list for each viewer, so they could not show it.

**Fix.** The candidate pool shuffles a list that the first probes may not cover, as only the browser did. The same run now has
4 to 11 connections at each of the 40.

**Test.** `CandidatePoolTest.ViewersWithTheSameLongListProbeDifferentSeedersFirst`.

**Open.** Probes slow down after the first 36 without an answer, because overloaded seeders are silent too. With one live seeder among 60
listed, a join takes up to 14 s, and among 71 up to 36 s. That used to depend on its index in the list, and is now random.
`test_viewer_finds_the_only_live_seeder_of_a_long_list` is the expected failure. No fix was tried.
