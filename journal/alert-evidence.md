# Alerts state only what was measured

Four metrics or alerts could say something false. Each earlier attempt had tuned a rule, although the fact that the rule needed was in no metric.

## A healthy seeder was called unreachable

The rule waited one probe cycle, which it derived from the running seeders. Viewers also probe stopped ones and all of a long bootstrap list.
A probe now carries the viewer's candidate count in two bytes of its padding, and the rule uses the pool's mean. A maximum would let one
viewer mute the alert. Randomizing the order of probes was not tried: it changes the viewer for the sake of a rule, and bounds no gap.

Reading the probe code showed a second case of the kind. Browsers probe only their spare sessions, so an unused seeder may never get a Hello
from an audience of browsers. They report no count, and the rule ignores missing Hellos unless enough viewers do. The cost is that a firewall
before a seeder that no browser has ever used raises no alert.

## The loss alert outlasted the repair

While no viewer uses a seeder, and its probes to other seeders pass, its metrics are equal with and without the fault. Ending the alert early had
failed before, because a seeder that still lost packets then had no alert. So the condition stays as it was, and the age of the last
report selects its name: `BraidcastSeederLinkLossy` with evidence from the last 30 s, and otherwise `BraidcastSeederAvoided`, which is true in both histories.
In one run on real processes, with 8%, 15% and 30% loss at one of six seeders, the loss alert ended 16 to 21 s after the repair, and the other by 31 s.

`check_alerts.py` passed two of three runs on a busy machine. In the third, the alert for 30% loss began late and still fired 45 s after the repair. Three further pools showed the likely reason: once
viewers have left, one report weighs 1/13, so that loss reads as 0.6 to 10%, and the alert's end depends on when viewers return.

## A `nice` process inflated the load

/proc/stat shows 3 user, 26 nice and 57 system ticks both for seeders at 43% beside a `nice` process with 19 ticks of system calls, and for seeders
at 62% beside one with none. Only the counters of the other processes would tell them apart, and a container or a packaged service cannot rely on seeing those.
The metric of the CPU alert was documented as the thread's own utilization, but was the maximum of that and this estimate. It is now the thread's own, which
also decides admission. The estimate is a separate metric that names its error. Viewers still get it as a hint, so they may prefer other seeders.
That part stays open, with the expected failure `KnownIssueSystemTimeOfAProcessWithAPositiveNiceValueIsLoad`.

## An exiting viewer's report was missing

A viewer that crashes and one that is cut off and plays its buffer send the same datagrams. `TimedOutConnectionsMarkTheCountsAsLowerBounds` shows equal
counters for different numbers of played segments. Both histories time out a connection, so the metrics' help texts call the counts lower bounds in that case.
