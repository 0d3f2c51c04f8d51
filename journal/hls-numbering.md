# Numbering HLS so that restarts and second origins agree

`watch` numbered its media segments from 0 and let the target duration follow the longest group of pictures. A restart
therefore lowered the sequence number and reused names, a stall of the encoder changed the target duration, and two
viewers named the same media differently.

| numbering | why not, or cost |
| --- | --- |
| One media segment per segment, by its number | Numbers jump at a takeover, and a playlist's must be consecutive. Half the media segments of a 2 s GOP lack a keyframe. |
| The stream position divided by 2 s | Boundaries ignore keyframes. |
| A count in the commit (chosen) | 12 bytes in each commit. |

Only the last was built. A group has at most two segments, so the target duration is a constant 2 s. That costs a stream
with 1 s keyframes 3 s of delay in players that start three target durations back. A target taken from the first group
would avoid it, but differs between viewers when the encoder inserts keyframes at scene cuts.

## A viewer's own skips

A skip leaves a hole in the signed numbers. Listing the missing media segments would promise what the viewer cannot
serve, with guessed durations. An origin instead answers 503 until it has a whole playlist again, and the CDN asks the
other one. A private viewer has no other, so it counts groups itself and marks the skip as a discontinuity.

A property test drops random segments from one of two playlists and compares every answer. It found that an origin whose
list began at a break could not know of the break, and wrote a different first entry. The commit now says so itself.

A stopped origin must not write `EXT-X-ENDLIST`, which would end the match for everyone behind the cache.

## Trials

Real processes on one machine, with hls.js 1.7.5, one run each. It joined streams with keyframe intervals of 4 and 10 s
without an error. After a restart of a private viewer it stalled while the new playlist filled, and then continued by
itself. A 6 s stall of the encoder left the target duration at 2 s.
