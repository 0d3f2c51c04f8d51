# Continuity at the input

## Problem

In 0.3.0 the input guessed twice. `Feed::continue_from` took equal bytes for the same media, with three heuristics for restarts, so a 1.5 s SRT
reconnection on a 7 s slate lost 7 s without a report. Gaps were measured by the video's timestamps, so an 11.5 s outage of a loop was reported as
1.5 s, and a second clock for video pauses caused seven more wrong durations.

## Second senders: `RepeatFilter`

The port keeps a digest of each packet that it has passed on. A new sender is matched against all alignments at once, and the latest one that survives wins.

| option | result |
| --- | --- |
| The closest iteration, as in 0.3.0 | Repeats media whenever a copy lags by over half an iteration. |
| The publisher's `update_lock`: one match within 750 ms of the declared delay is a proof | Rejected by reasoning. A second sender cannot declare a delay, so on a 3 s loop half of all lags would lock on the wrong iteration. The two rules share their tolerances, not their code. |
| A lock only from a measured lag, else the latest possible copy | Chosen. The lag is measured while the history has 15 s without a recurrence, and outlasts a later slate. |

The price is up to 12 s of a looping slate, or of a restarted file, at each reconnection. It is reported.

One packet with a timestamp is too little for a match: a restarted ffmpeg repeats its tables and the start of its first frame whatever the content, and two encoders can share
audio. Three in sequence decide. The comparison goes on for 12 s.

A copy that begins within an outage of the first sender, or before its start, matches nothing at first. Two of 10,000 random broadcasts played such older media
out of order, so the history now keeps the timestamps around each outage, and a sender between them waits.

## Gaps: `BreakMeter`

The design asked for arrival times alone. They are wrong in two cases that 0.3.0 measured exactly: a loss in the burst after a stall (12 s missing, 0 s by arrival) and a
late copy with a hole (the lag is added). Timestamps are wrong on loops. What separates them: a loop's period is at least the time for which the timestamps have been
monotonic. If arrival time exceeds the step by less than that, no iteration can be missing, and the step is the estimate. Otherwise arrival time is.

## One timeline

All streams of a program share a time base, so `Timeline` keeps one position and no state for pauses. Wrong guesses on the way:

| guess | what showed it |
| --- | --- |
| The position is simply the highest DTS. | Audio that leads the video moves it in steps of one PES packet, 350 ms with ffmpeg, which would trip the segment timeout. The other streams now count only beyond 500 ms. |
| A substitute stream can use its own position. | With video 2.4 s behind the audio, the first pause added 2.04 s. It now advances by its steps. |
| A step forward after a loss is a discontinuity. | The streams lost their common base, and sums were off by up to 2.9 s. |
| That exemption can be kept per stream. | Paused video kept it through a later encoder restart: 2.35 s were estimated as 0. It ends when any stream advances. |
| A gap that ends between frames can be dated from the last frame. | The segmenter releases 750 ms at once there, so estimates were 0.76 s high and minimums false. Each frame now has a `StreamPoint` that the other streams move. |

The last two were found only by `InputContinuityTest`, which sends ffmpeg's clips with loops, still pictures, restarts, outages, reconnections and late copies, and compares
each break with the true source offset. A real RTMP reconnection found one more: audio that was ahead of the last frame moved that point to the
end of the silence, and 3.6 s were estimated as 0.

The final code passes 1,000 fresh seeds in virtual time: `FIRST_SEED=900000 SEED_COUNT=1000 build/media_test --gtest_filter='InputContinuity*'`. With the
comparison switched off on loops, 9 of its 60 default seeds repeat media.

## A timestamp jump on a pipe

The pacer recognized a jump only after 500 ms without pacing, so one during the drain of a lead froze the stream for 7.8 s. Moving the origin on arrival would release
the whole lead at once. The step is now skipped when it reaches the head of the queue, if the writer is live. A jump in a writer's first 3 s can still wait until it is known to be live.

## What stays ambiguous

Each has a test that builds both histories. Plain UDP: `UndetectableFaultTest`. A reconnection to a loop and a late copy: `LoopedFeedTest`. Until a loop has
repeated once, the estimate takes the reconnection for a copy, and only the bounds are right.
