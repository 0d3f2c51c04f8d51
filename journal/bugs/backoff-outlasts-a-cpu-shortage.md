# A backoff outlasted a short CPU shortage by up to 32 s

A tester found this regression of [the backoff of starved viewers](starved-viewer-collapse.md) before it was released. At a live delay of 1 s with keyframes 2 s apart, four stops of 200 ms in a row made a viewer skip
everything for 23 to 32 s on an idle host. The code without a backoff lost 1.6 to 2.8 s. Busy loops on the viewer's core for 1.5 s did the same.

## Cause

A backoff elapsed only while a keyframe segment could be begun. At a low delay that is a fraction of one segment in each keyframe interval, and nothing else ended a backoff. All its tests had used a delay of 4 s.

## The fix

**On a recovered host, a backoff omits no keyframe.** It ends, unless each present and future keyframe keeps its repair rounds after the rest of the backoff. It also elapses at a sixteenth of real time while no keyframe can be begun.

The time that counts as a recovery was 0.6 to 1.2 s, which is itself a loss at a low delay. It now grows with the shortage, which `HostDelayMonitor` sums: from zero for a shortage of up to 0.6 s to the former value at 1.8 s.
The sum decays at a quarter of real time, so that viewers that saturate their host again at each keyframe keep the full value.

`CpuShortageRecoveryTest` runs shortages of 0.8 and 4 s with seven combinations of delay (0.5 to 4 s), segment duration (0.1 to 1 s) and keyframe interval (1 to 4 s), each at eight phases. It compares them with one pause of the same
length, which starts no backoff. Its six cases with a delay of up to 1 s fail without the fix. At 0.5 s, the short shortage cost each viewer 10.7 s, where one pause costs 1.1 s.

## What was tried

All figures are simulated.

| variant | result |
| --- | --- |
| End every backoff at the recovery | With a keyframe every 4 s at twice the capacity, all viewers return together. They fetched up to 1.41 times what they played, on four seeds, where `HostOverloadTest` permits 1.2. |
| No backoff in the first 0.8 or 1 s of a shortage | The host's iterations grow too long at four times the capacity: 2 `deadline` violations. |
| A recovery time of at least 30 ms | At a delay of 1 s with keyframes 4 s apart, the short shortage cost 1.55 s, against 0.88 s without a backoff. |
| The fix | All cases of `HostOverloadTest` pass unchanged on four seeds. |

## Results

Real processes, one run of each case. Viewers of both builds share the pool and the signals.

| shortage | live delay; keyframe interval | viewers of each build | skipped segments: before the backoff existed | now |
| --- | --- | --- | --- | --- |
| Four stops of 200 ms, on a link of 150 ms and 1% loss | 1 s; 2 s | 6 | 63 | 65 |
| The same on loopback | 0.5 s; 2 s | 6 | 55 | 53 |
| Two stops of 400 ms, over WebSocket | 1 s; 2 s | 6 | 68 | 58 |
| Three stops of 150 ms every 3.5 s | 0.8 s | 5 | 66 | 52 |
| 40 busy loops for 1.5 s | 1 s; 2 s | 4 | 48 | 47 |
| Five stops of 600 ms | 4 s; 4 s | 12 | 27 | 25 |

The backoff keeps its gain. With 200 viewers in `bench/measure_starved_viewers.py --software-network` on a busy machine, 2,281 and 2,093 of about 6,070 segments were skipped, against 2,394 and 2,149 before this fix.
The overhead rose from 0.20 and 0.18 to 0.21 and 0.20.

## What stands in the way

- **A shortage of several seconds can still cost one keyframe interval more than no backoff would.** A keyframe can expire during the recovery time, and a viewer cannot tell another process's load from that of its neighbours.
  With the variant of at least 30 ms, two runs with five stops of 600 ms at a delay of 4 s gave 11 skips against 6, and 19 against 12.
- **At a long delay, a backoff on a recovered host lasts until up to 1 s after the next keyframe.** The segments before that keyframe could not be played anyway, but they are reported as `late` instead of `no_keyframe`.
