# Alerts that follow the audience

The rules had passed promtool with invented series, and missed real faults. `tests/e2e/check_alerts.py` therefore runs
nine streams of six seeders and 30 viewers under one Prometheus, each with one fault. All figures are from real processes
on one busy machine, and the table has the last two runs.

| fault | alert | fires after | ends after the repair |
| --- | --- | --- | --- |
| the publisher is killed, beside eight healthy streams | `NothingPublished` | 18 s | |
| all viewers are cut off | `AudienceDropped` | 27 s | 15 to 16 s |
| 60 more viewers join a pool of 240 Mbit/s | `ViewersRefused` | 17 to 18 s | at once |
| one seeder is blocked inbound, outbound, or from its start | `SeederUnreachable` | 24 to 28 s | 0 to 2 s |
| one seeder loses 8% towards viewers | `SeederLinkLossy` | 25 to 26 s | 30 to 45 s |
| one seeder loses 15% towards everyone | `SeederLinkLossy` | 24 s | 3 to 21 s |
| a seeder is added | none | | |

## Masking

`NothingPublished` and `ViewersSkipping` aggregated over all streams; the other rules were per instance. All now group by
a `stream` target label. Grouping by `job` too raised a false alarm if publishers and seeders are separate jobs. A label
exported by the processes would be missing exactly when they are dead. Since a label can be forgotten, seeders export a
key fingerprint, and `StreamsMixed` fires if one stream has two.

## A full pool offers more than 0

Waiting viewers return partial grants. In a full pool of six, two seeders still offered 2.0 and 0.15 Mbit/s, and answered
only 2 to 3% of their Hellos with no offer, against 91 to 95% on the others. So `status` compares the sum of the offers
with one stream. `ViewersRefused` did too, until [that failed](bugs/isolated-seeder-raises-refusal-alert.md).

## The lossy link

A seeder learned random loss as its baseline, viewers left, and no report ever lowered it: the metric stayed at 0.082
with no viewer, and the alert was still on 45 s after the repair. At 15% loss, viewers left before there were 12 reports,
and the metric stayed at 0. It now follows any number of reports, and halves in 17 s without them. The baseline that
viewers are told fades too, but only while the seeder's probes to its peers all arrive.

The cost is that the alert also ends when all viewers have left a link that is still lossy. `SeederUnreachable` at first
fired for such a seeder, and stayed on after the repair, so it now exempts a seeder with recent loss.

## An unreachable seeder

A new seeder has no viewers either, but gets their probes, so the rule looks for missing Hellos. With a window of a
minute it missed, for the 70 s of one run, a blocked seeder that had had only 8 of 120 connections. The window is now 30 s.

## Runs that failed

In one run `NothingPublished` fired 6 s after Prometheus started, because it evaluates rules before its first scrape. The
case without any target now waits 30 s.

One earlier run skipped 28 segments about 30 s after an unreachable seeder was added. The cause was not found.
Sixteen such streams at once then skipped 0 of 62,880 viewer-segments.

## Not covered

A seeder that only part of the audience cannot reach, and a drop of less than half of the audience, raise no alert.
