# Keeping players running through skips and encoder restarts

The viewer hands over the source's bytes, so a skip or a restart reaches the player as a jump in timestamps. Rewriting
the timestamps would hide it from every player, but would break the promise of identical bytes. All figures are from
real processes on one busy 32-core machine, with mpv 0.35, ffmpeg 5.1, Chromium 156 and mpegts.js 1.8.2.

## The page

mpegts.js stalls on a jump. The server can end a response exactly there (`until=discontinuity`), so the page starts a
new player on the next keyframe, behind a canvas with the last frame. The longest wait between two presented frames at a
restart was 423 ms in the first version and 135 ms after the change below, in one run each.

Media arrives one segment at a time, so the buffer is a sawtooth of 1 s, and a threshold on its level would trigger once
a second. The page controls the sawtooth's minimum instead of using the library's latency chasing.

| start position | result |
| --- | --- |
| 1.2 s before the end of the buffer | up to 1.2 s of margin, and up to 14 s at 108% speed to shed it |
| from the age of the newest segment | on target, except in 2 of 5 runs that began as a segment was due |
| the same, but not within 0.2 s of that moment | median delay of 4.31 to 4.40 s at a live delay of 4 s |

## mpv

Wrong guess: that mpv handles restarts, as it did in the first trials. In the end-to-end test, one run of two froze. mpv
resets playback when the audio timestamps jump. There, a keyframe of the old run was still queued, so video resumed at
12.5 s and audio at 1.4 s, and no further frame appeared. A skip shortly before had put video behind audio.

| command | trials with a crash at various offsets | result |
| --- | --- | --- |
| defaults | 5 | recovers, but loses the first 50 of 125 frames in 4 |
| `--profile=low-latency` | 10 | recovers in all; it is the command that froze after a skip |
| the same with `--initial-audio-sync=no` | 10 | no different; it still resets |
| `--profile=low-latency --loop-playlist` on `until=discontinuity` | 5 | no reset and no lost frame |

The last is documented, because a new connection cannot hold old frames. It first used `start=previous`, which puts a
joining mpv up to a keyframe interval behind for good. Now only a reconnection within 1 s of a break starts in the past.

## ffplay

With `-analyzeduration 200000` it decoded 337 of 675 frames and stopped for 0.6 s every second. Wrong guesses: the dummy
video driver, the machine's load, and `-sync ext` (387 frames). The cause is frame threading: 16 decoder threads hold 15
frames until the next segment arrives, and by then they are late. With `-thread_type slice` it decoded 673.

## A slow player

Dropping the oldest queued segment would keep a player closest to live, but that segment has already been reported as
played. Dropping the newest keeps the report true, and would leave the player a full queue behind for good. So dropping
continues until the queue is empty. The socket's send buffer is fixed at 128 kB, or the kernel would hide seconds of
lag. With eight connected players that never read, `watch` stayed at 24 MB for the last 20 of 40 s, from 21 MB without
them.

Three rules conflict when a pipe stalls within a segment: events are in order, a skip is reported promptly, and only a
written segment counts as played. Reporting the queue as played gave two events for a segment that was never written.
Events out of order would break their readers, and waiting would hide the skips for the whole stall. So the queued
segments become skips, and `F_SETPIPE_SZ` makes room for the rest of the current one. The cost is up to two more skips
for a reader that pauses for 3 s and then catches up. An always large pipe would hide 1 MiB of lag from the queue.

## HLS

A group of pictures is known to be whole only when the next keyframe arrives, and players start three segments back:
HLS adds 3.1 to 4.0 s. RFC 8216 forbids changing the target duration, but the keyframe interval is not known in advance.
A fixed large target would slow every player's reloads, and splitting groups gives hls.js segments that it cannot start
on. The target therefore grows when it must. In one trial, hls.js 1.7.5 played through a skip and a restart.
