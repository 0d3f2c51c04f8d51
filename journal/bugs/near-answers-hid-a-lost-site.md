# A near site's answers hid the loss of a distant one

**Found by** reading `SiteMonitor::check_sites`, which seemed never to remove a silent site whose round trip is over 35 ms longer than an active site's.

**Cause.** The evidence is an answer to a message that left together with the silent site's polls. The monitor looked for it only at their timeout. By then a near sender that
gets frequent requests had answered a later message, which does not count, so the comparison began again.

**Fix.** The monitor records that answer when it sees it.

The effect was smaller than the reading suggested, because dead senders are also removed one by one. Without loss, a sender gets about one request a second, and 2 of 81 simulated viewers behaved
differently. At 10% loss and with 200 ms between the sites, 63 of 169 viewers remove the site at once, against 33, and the median time to the second removal falls by 60 to 110 ms.
Neither build skipped a segment in four other scenarios of 60 browsers. This was not measured on real processes.

**Test.** `SiteLossTest.ViewersRemoveADistantSiteBesideABusyNearSender`.
