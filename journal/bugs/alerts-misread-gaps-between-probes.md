# In a large pool, the alerts took the gap between two probes for a firewall

Found by an independent comparison of versions of the rules over the same processes, with 40 to 48 seeders. Without a fault, `BraidcastSeederUnreachable`
fired repeatedly for 27 unused seeders. At a lasting loss of 30%, it replaced `BraidcastSeederLinkLossy`, a regression of [this fix](lossy-alert-hides-a-firewall.md).

**Cause.** The rules took 30 s without a Hello for a fault. A viewer probes one candidate about every 2.7 s, round-robin. Viewers that join together probe
their bootstrap seeders in phase, so in a pool of 40 each of those gets a burst of Hellos every 100 s, and none for up to 75 s.

**Fix.** The absence must last 3 s longer for each seeder beyond the 4 senders, up to the viewer's limit of 60 candidates.

**A wrong guess** was to compare with the pool's Hello rate. In the recordings that rate is constant, and predicts over 20 Hellos per seeder in 30 s.

**Result.** Both versions of the rules over the same real processes on one machine, one run of 400 s each, scraped every 5 s:

| seeders, viewers | fault | before | after |
| --- | --- | --- | --- |
| 40, 80 | none | 21 unreachable | no alert |
| 48, 64 | loss at one | 35 unreachable; the loss alert ends after 70 s | only the loss alert, to the end |
| 60, 100 | firewall at two, one of them lossy | 43 unreachable; those two after 30 and 50 s | only those two, after 205 and 225 s |
| 6, 30 | the same | those two, after 70 and 30 s | after 75 and 35 s |

**Cost.** That delay, which starts again after a failed scrape, or a Hello from inside the firewall. It does not apply when at least 10 viewers
all leave a seeder without loss.

**Open.** [The cycle can be longer](unreachable-alert-with-extra-candidates.md) than the rules assume.

**Tests.** `test_a_seeder_of_a_large_pool_stays_lossy_between_probes` and `test_an_unused_seeder_of_a_large_pool_has_no_alert_between_probes` fail without the fix.
`test_a_seeder_of_a_large_pool_is_unreachable_after_a_missed_probe_cycle` bounds the delay.
