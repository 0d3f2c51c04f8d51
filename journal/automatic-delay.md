# The automatic live delay

## Problem

A fixed delay is wrong for most fans: 0.6 s suffices on a clean link, and 10% loss at 300 ms needs 2 s. The viewer has to choose, under one
rule: a segment's deadline follows from the value reported before its ingest began. A longer delay therefore never saves a segment that is under way.

## What each link needs

Simulated, 4 Mbit/s, keyframes 2 s apart, 40 viewers for 60 s, and the busiest seeder killed every 10 s. Skipped viewer-segments, of about 9,000
for 250 ms segments and 22,500 for 100 ms:

| segments, link | fixed delays in ms, and their skips |
| --- | --- |
| 250 ms, clean, 30 ms | 450: 131; 500: 215; 550, 600 and 700: 0 |
| 100 ms, clean, 30 ms | 300, 350, 400 and 450: 0 |
| 250 ms, 5%, 100 ms | 900, 1,100 and 1,300: 0 |
| 250 ms, 10%, 300 ms | 1,800, 2,100 and 2,400: 0 |

On a clean link the bound is a sender's death. The viewer notices it when the last part is overdue, at an age of 360 to 390 ms, and has the segment at 485 ms at worst.
Polling senders more often would make that case rarer and no shorter, so it was not built.

## Options

| option | result |
| --- | --- |
| Follow only the margins of recent segments. | Rejected by reasoning. A clean link shows 300 ms for minutes, and then one sender's death needs 500. |
| A model, plus a reserve that each late or lost segment raises and that decays with a time constant of 60 s | With an outage of 1 s every 10 s, viewers still skipped after 50 s. The reserve decayed between the outages, and a segment that just made it did not renew it. |
| **The larger of a model and what the segments of the last 30 to 60 s have needed** | The same outages cost nothing after the second. Kept. |

The model is the time to publication, 130 ms, and `2 + log(0.001) / log(loss)` rounds. It presumes 10% loss for the first 3 s, because a
delay that starts too long costs nothing but time, and one that starts too short costs a skip and a stall. A lost segment adds its own duration:
an outage loses as much media as the delay lacked.

`DeadlineSchedule` applies a shorter delay to all segments at once, and a longer one only to later ingests. The viewer's estimate of an ingest time errs early, so this
direction is safe in both cases, and deadlines keep their order.

## Results

Simulated, 250 ms segments, 30 viewers for 200 s, a kill every 10 s, seed 11:

| link | delay, median | skipped | stalls |
| --- | --- | --- | --- |
| clean, 30 ms | 660 ms | 0 of 23,624 | 0 |
| 1%, 30 ms | 680 ms | 0 of 23,624 | 26 ms in 6,000 s |
| 5%, 100 ms | 1,060 ms | 0 of 23,608 | 0 |
| 10%, 300 ms | 2,140 ms | 0 of 23,576 | 88 ms in 6,000 s |
| clean, 100 ms segments | 460 ms | 0 of 29,540 | 0 |

The checker holds each viewer to its reported delay, for plays and for reports of skips. Its player follows each shortening, so that a later lengthening counts as a stall.

## Wrong guesses

- A test skipped 2 to 5 segments on a clean link, and the model's margin went from 100 to 130 ms for that. The cause was another: beside a standby, the
  publisher holds the stream's last segment for 300 ms. The margin stayed, because a fixed 500 ms does skip.
- Chromium froze for 137, 683 and 1,517 ms without a skip. Early release waited for the first part of the next segment, so the page had a segment only
  50 ms before it presented it. Chromium's audio renderer seems to ask for more buffer after each underflow. Two runs on the clean link were frozen for
  3.9 and 3.1% of the time, with medians of 556 and 611 ms. With segments released as soon as they are complete, three runs were frozen for 0, 0 and 0.25%.

## The reason of a takeover's skips

A viewer that learned of a segment only after its deadline called it `late`, which `audience-report` takes for a slow device. At a short delay, a takeover
causes just that. The reason is now `unpublished` if the publisher took more time after the ingest than it left to the viewer. Simulated with 100 ms segments and five viewers:

| evidence | wrong reasons, of 15 skips |
| --- | --- |
| none | 15 |
| the segment's own commit | 6: a viewer that is past the deadline never asks for that commit |
| or the next known commit | 6: it has none yet |
| or an earlier commit of the epoch, since segments are published in order | 0 |

## Open

- One of two runs with 100 ms segments had a median of 755 ms, where the target is 550. It was not traced, and the machine was busy.
- The page's runs have 3,358 segments, which cannot show 1e-4. Only the simulator has enough.
