# Trials of the 0.4.0 features

The new features were tried from the documentation, on real processes over loopback, at commits 45cdeb71 and a312ebe8 and on one build between them.
The machine had 32 cores and a load average of 75 to 180, so the times are no benchmarks. The encoder was ffmpeg with x264 and AAC, at 320x180 and about
0.8 Mbit/s, with a keyframe every 2 s. Pools had four to six seeders, and a run lasted about a minute. The scripts are not in the repository.

The encoder's output was recorded. A separate script located each played segment in that recording, compared its hash with the `published`
events, and compared each `gap` event's bounds with the source's timestamps. It found no wrong, repeated or unreported media.

## Findings

| finding | evidence | state |
| --- | --- | --- |
| `audience-report --token-id` blamed a suspended viewer's link. The `no_keyframe` skips that follow a skip replaced its reason in the quality report. | SIGSTOP for 6 s: 4 of 7 skips were "a short outage of the fan's link". | Fixed in a312ebe8, with `QualityMeterTest`. Two further runs named the device. |
| The page threw an uncaught `DOMException` when it set the `MediaSource`'s duration. `readyState` is `open` before `sourceopen` is dispatched, so an append could come first. Playback continued. | Four page loads, with a script tag, in Vite and on the fan's page | `writeSamples` now waits for the event. The trials were not repeated after that change. |
| With the automatic delay, a takeover's skips can have the reason `late`, although the viewer was never paused. `audience-report` then blames the fan's device, or its link for another reason, if most viewers have a fixed delay. | `late` in 5 of 9 runs; both wrong causes in the one run that had a session log | Open, without a test |
| With the automatic delay, a switch is slow, probably because the latest keyframe is already past its deadline. | C API: 0.7 to 2.7 s in 9 switches. `watch` and the C API at 4 s: 0.02 to 0.46 s. | Documented |
| A successor with longer segments costs viewers with the automatic delay about 2 s more. | 100 to 1,000 ms, by a standby and by a restart | Documented |
| A page stays connected after the end of a stream, so its totals reach the session log up to 2 minutes later. | The report had 3 of 15 segments after 24 s. It had all after 125 s, after the page closed, and after SIGTERM to the seeders. | Documented |
| The runbook said that `watch` needs a restart for a new token, and commands.md that it ignores SIGHUP. | It renews without a skip. | Corrected |
| cdn.md said that `/access` answers 403 for a directory without a stream. | With `--streams '*'`, `/league/` got 204 or 401, and its playlist 503. | Corrected |
| `revoke` says "revoked 1 tokens" for a stream key. With a withdrawn `--key`, it says "no seeder answered" and names that cause last. | | Open, wording only |

Two suspicions were wrong. The late totals first looked lost. And a browser that reached no seeder with `--session-log` had a WebAssembly module that was older
than the executable; matching builds worked.

## Audience and keys

| trial | result |
| --- | --- |
| Seven viewers, with a seeder kill, a seeder pause, and a paused, a killed and a revoked viewer; 2 runs | In the run that was tallied, the report had 191 of 192 played segments, all 7 skips, a peak of 7 and 8 tokens, one of them from a renewal. No log or report had a token or an address. |
| 17 inputs to `audience-report`, such as truncated, gzip, CRLF, NUL bytes, an overflowing number, markup, a repeated file and foreign files | Damaged lines were counted and ignored, and foreign files refused with status 2. An output path that held other data was refused. |
| Withdrawal of an issuer key, with one seeder paused; 2 runs | Its viewer stopped within 2 s, and a viewer that had renewed skipped nothing. The key could revoke nothing more, and stayed withdrawn after a restart of all servers. |
| Withdrawal before any stream, and while a seeder was down; a revocation by a key for other streams | The tokens were refused, and the foreign revocation had no effect. |
| Replacement of a stream key by the runbook, with and without step 3; 4 runs of 4 viewers | No skip. A new publisher with the old key published nothing and exited with status 1. |
| RTMP with seven wrong keys or applications, one beside a valid encoder; a reconnection | All were refused. The recording had 700 of 700 pictures, and the publisher logged the gap. No log, event or metric had a key. |
| SIGHUP with 12 bad configurations and a bad CDN secret file | The old values stayed, and the next valid configuration was applied. |

## Short segments

Each of 12 runs had a seeder kill, a 2 s seeder pause and a publisher kill. The table has the skipped milliseconds. The lossy link had 5% loss and 100 ms.

| segment, ms | pictures a second | input | successor | fixed 4 s | auto | auto, lossy |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 25 | file | standby | 0 | 2,480 | 480 |
| 100 | 30 | SRT | standby | 0 | 300 | 300 |
| 250 | 25 | pipe | standby | 0 | 320 | 0 |
| 250 | 30 | pipe | standby | 0 | 832 | 0 |
| 250 | 30 | file | standby | 0 | 599 | 0 |
| 250 | 60 | SRT | standby | 0 | 500 | 0 |
| 333 | 25 | file | standby | 0 | 400 | 0 |
| 333 | 30 | SRT | standby | 0 | 200, the last segment | 0 |
| 333 | 60 | pipe | standby | 0 | 0 | 0 |
| 100 | 60 | pipe | standby with 1,000 | 0 | 2,200 | 2,000 |
| 100 | 30 | pipe | restart with 1,000 | 2,200 | 4,200 | 4,200 |
| 1,000 | 25 | pipe | restart with 100 | 3,000 | 3,000 | 3,000 |

The video of the CDN origin's HLS segments equaled the source's in all runs, with true durations and a discontinuity only at the restarts. `load --live-delay-ms auto`
passed in each run; it ended before the publisher kill.

## Streams

Three runs had three streams with different segment durations, a seeder kill and a seeder pause. `watch`, `load` and the C API listed, switched and renewed without a skip.
Invalid or uncovered names, and malformed, foreign or narrower tokens, were refused while playback continued. Twenty switches in a row ended on the last stream.
In two runs with a CDN origin, it refused credentials that were expired, truncated, for another stream or of a withdrawn issuer key, and a token in place of a credential.

## A recorder and Chromium

Each of eight runs had two seeder kills, a seeder pause and a publisher kill. Chromium's segment hashes equaled the recorder's in all.

| feed | with a standby | with a restart after 3 s |
| --- | --- | --- |
| Live | Identical to the source; 2 runs | 5.0 s missing, bounds 4.25 to 5.76 s |
| `-stream_loop` | Identical; 2 runs | 4.04 s missing, bounds 3.62 to 5.12 s and 3.55 to 5.05 s |
| A loop of identical bytes | Identical; 1 run | Recorder only: 13 s missing by the byte count, bounds 1.0 to 25.8 s |

The last case loses 13 s because a restart [omits possible repeats](../docs/standby.md#feed-delays).

## The page

Two runs in Chromium at 390 px used only the keyboard's controls: the tab order, sound, a replay of 30 s, pause, the slider, Live, the commentary menu, captions, full screen, a switch
while paused, a renewal, a dead publisher and a revocation. All behaved as documented. The npm package played in Vite's development server and production build, twice each,
with 250 ms segments and the automatic delay, and reported a delay of 0.8 to 1.05 s.

Not tried: Firefox, touch, audible output, WebSocket, nginx before the origin, TLS reloads, OBS, and streams of 4 Mbit/s.
