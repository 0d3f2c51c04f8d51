# A firewalled seeder raised no alert in an audience of browsers

Recorded as a cost of [the rule for missing Hellos](../alert-evidence.md), which assumed that browsers give no evidence about a seeder that they do not use.

**Measurement.** That holds only for browsers that already play. On real processes, 60 viewers of `load --browser chromium` played from 10 seeders, and an eleventh was added:

| bootstrap seeders | fewest Hellos at a seeder after the joins | Hellos at the added one in 30 s | after 40 further joins |
| --- | --- | --- | --- |
| 3 | 75 | 4 | 40 |
| 8 | 35 | 0 | 40 |

**Fix.** An absence of Hellos also counts once the pool has gained 20 connections for each seeder since it began. Counting opened connections was rejected, because browsers reopen them within their sessions and probe nobody new.

**Open.** While no browser joins, the table's 0 shows that a reachable seeder has the metrics of a firewalled one. Only a probe from outside tells them apart.

**Tests.** `test_a_seeder_that_no_joining_browser_probes_is_unreachable`, and `test_known_issue_a_firewalled_seeder_raises_an_alert_while_no_browser_joins` for the rest.
