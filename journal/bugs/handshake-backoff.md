# A short outage kept the browser from connecting for up to 9 s

Found by an independent test of the pages (`browser_returns_late_after_interface_outage`,
`chromium_waits_after_short_pool_restart`, `browser_misses_only_live_bootstrap_seeder`). An outage of 1 or 2 s cost 3 to
8 segments, and `watch` none. With one live address among 60, nothing played.

**Cause.** The page doubled its delay with each failed handshake. At a closed port or a dead interface they fail at
once, so six sessions reached the maximum within milliseconds.

**Fix.** The delay is the age of the outage. Once a session ends and no other has answered since, the page checks its
link and then tries one seeder at a time. Untried addresses have no backoff, and Firefox, which does not throttle, has
none at all. Both outages then cost no segment in four runs each, and Firefox found the live address after 3.0, 3.4 and
12.7 s. Chromium still does not within 30 s, because it doubles its own delay with each failure. That remains a known issue
(`tests/e2e/test_browser_known_issues.py`). The page adds nothing to it: in 30 s, a bare loop over closed ports and the
page's session pool each completed 12 handshakes, in three runs each.

**Test.** `tests/e2e/test_handshake_limiter.py`.
