# A browser needed over 2 s to reconnect after an outage of its link

Found by the audit (`browser_missed_takeovers`, `browser_viewer_faults`). All figures are from real processes on one machine, behind
the audit's link with 10% loss and 300 ms.

**Cause.** Chromium closes its sessions in a long outage. A new one needs four round trips until a seeder's first answer, which is 1.2 s:
one for the link check, two for the handshake and one for the Hello. A trace showed three further waits, all the page's own. The link checks were
up to 0.7 s apart. The handshake waited up to 0.5 s more for the viewer's next probe. It was the only one, and took up to 1.7 s with losses.

**Fix.** Deferred handshakes start by a timer, and three start at once if a link check has failed and a later one succeeds. The checks
back off more slowly, to at most 1 s.

Seconds from the end of an outage of 24 s:

| viewer | outages | first answer | first played segment |
| --- | --- | --- | --- |
| Chromium before | 2 | 1.8 and 2.1 | 3.4 and 5.3 |
| Chromium after | 6 | 1.1 to 1.3 | 3.0 to 3.4 |
| Firefox after | 30 | 0.2 to 3.0 | 1.9 to 5.1 |
| `watch` | 18 | | 1.0 to 2.3 |

In `browser_missed_takeovers`, the reports were 0.5 to 1.3 s late in three runs. With seeds 511 to 513 they are now 0.24, 0 and 0.01 s late.

**Cost.** If the link returns while all seeders are down, three of Chromium's few permitted failures are spent in place of one.

**Open.** Chromium's first answer is at its floor, which is 0.9 s above that of `watch`, so it can still miss the 2 s. Firefox keeps its
sessions, and in 7 of 30 outages its first answer took over 1.5 s, although the traces show the page writing polls every 0.6 s. Writing Hellos at least
every 0.5 s seemed to help in 12 outages, but not in 12 more (up to 4.1 s), and was not kept. Replacing such sessions was not tried. The audit's
expected failure stays.

**An outage of the only publisher** is no fault of the browsers. Skipped of published segments, for two viewers of each kind:

| time from the publication to the deadline | Chromium | Firefox | `watch` |
| --- | --- | --- | --- |
| under 0.5 s | 16 of 16 | 16 of 16 | 16 of 16 |
| 0.5 to 1 s | 15 of 22 | 21 of 22 | 16 of 22 |
| over 1 s | 0 of 476 | 0 of 476 | 0 of 476 |

[late-publisher.md](late-publisher.md) covers what all viewers lose there.

**Test.** `test_link_answer_starts_handshakes_without_a_further_datagram`. The expected failure is
`test_chromium_resumes_as_soon_as_watch_after_a_long_outage_of_the_worst_link`, which took 3.3 to 4.2 s in three runs.
