# Seeders refused viewers beside a standby that waited for input

Found by an independent test of the operator tools (`idle_standby_leaves_pool_refusing`). When the primary stopped during a pause of
the input, all seeders answered 503 and refused viewers until the input returned. 0.2.0 did not have this fault.

**Cause.** In an unfinished stream, a seeder without segments and without the active publisher took itself for cut off. A standby
without input begins no epoch.

**Fix.** A registration at any publisher is contact enough, unless the active one had input when it was last heard. A site that is cut off with
its standby during a pause therefore stays healthy, as it does between streams.

**Test.** `SeederTest.StandbyStandsInOnlyForAPublisherThatHadNoInput`.
