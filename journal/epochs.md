# Epochs, fencing and standby

## Problem

A publisher restarts with nothing but its key, and a standby must take over within three segments, without a consensus
protocol. Every seeder knows the control key, so a MAC does not show that a statement came from a publisher.

## Decisions

- **Signatures move numbers; majorities move roles.** Only a signed epoch record or commit raises the epoch or fences a
  publisher. Whether another publisher is at work cannot be signed, since it is the absence of something. That follows
  the majority of the seeders, which one liar cannot decide.
- **Every publisher is a potential standby.** The alternative, that the newest process always wins, makes a primary that
  a supervisor restarts interrupt a working standby, and costs a second takeover.
- **Epochs have a random offset of up to 100,000.** Two publishers that start in the same microsecond, as they do in the
  simulator, would otherwise share numbers. The offset and the stride of 180,000 above known numbers together stay below
  the 300 ms that activation takes. A stride of millions would put epochs ahead of the clock, and a publisher that
  reaches no informed seeder could then go back.
- **Heartbeats travel through peers** when the publisher is unreachable. Without that, a publisher cut off from eight of
  ten seeders would stop although all ten have the segment, and a standby would take over from a healthy primary. With
  it, 4, 8 or 9 of 10 seeders lose the publisher for 10 s at no skip (simulated, `ReplicationTest`).
- **No repeated media by timing, not by content.** Commits carry no hash of plain media, and two segmenters on one feed
  need not cut alike. A standby discards every segment that opened before its takeover.

## What failed

All were found in the simulator.

| symptom | cause | fix |
| --- | --- | --- |
| After a 1 s partition of the publisher, a segment was published with 3 holders in a pool of 8. | The first three seeders to return were all the live ones. | For 750 ms after contact resumes, the quorum counts the seeders known before. |
| A standby took over from a healthy primary when 2 of 3 seeders restarted within 200 ms. | The new processes had not yet heard the primary, and reported none. | A seeder's report of silence counts once it has been live for 300 ms. |
| Viewers reported skips 1.7 to 2 s after the deadline, in 3 of about 120 random fault schedules. | A paused publisher finished its open segment on resuming, and the 3 s limit counted from that end. | Time that a segment stays open beyond the usual counts toward the limit. |

## Measured

Simulated: a takeover after a kill, SIGTERM, pause or partition, at five phases of the segment, loses at most 3 segments
in a pool of 8. With 1,000 seeders, whose heartbeats are four times slower, one kill lost 2. A commit follows the end of
ingest by 2 to 3 ms (median) with 60 to 3,000 seeders at 0 to 10 ms, and by 93 ms (maximum 152) with four seeders at
2 to 5% loss and 20 to 60 ms, where it waits for repairs.

## A paused standby repeated a segment

The promise check (seed 403, `paused_standby`, real processes) found six viewers that played one segment twice. The
standby took over 20 ms after it resumed, and published three seconds of queued input. Input is dated when it is read, so
the rule that a segment must begin after the takeover holds only if the queue is read first.

Usually the timers ran first after a pause: the seeders expired, and 300 ms passed before their reports counted. If the
heartbeats were read first, nothing expired. A unit test with that order reproduces the early takeover. Any interval of over
250 ms between updates now delays a takeover by 500 ms. Kernel receive timestamps would be exact for UDP, but pipes have none.
