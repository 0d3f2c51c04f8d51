# Shed viewers returned late

Found by the overload benchmark, and confirmed by an independent stress test: `overload_outlasts_its_trigger.py`.

**Symptom.** Viewers that a shortage of CPU time had shed skipped segments for over 5 s after its end.

| cause, from traces of the last viewers | fix |
| --- | --- |
| After Hellos were dropped in the overload, the next one followed up to 6 s later. | A viewer that has played retries after 0.7 s on average. |
| The handshakes of the others lowered the capacity estimate, so the last viewers were refused. | Once the capacity is 1.4 times that at the shedding, the former demand may use the failover reserve, for 10 s. |
| A viewer with one sender took the gaps between its bursts for a resuming pool, and added none. | A viewer with under four senders does not wait for the pool. |

**What failed.** With shorter retries alone, all eight simulated seeds had late skips. With an admission limit of 90% after any
shedding too, five did.

**Cost.** Viewers that are shed for long send up to six times as many Hellos.

**Test.** `CpuShortageTest`, whose scenario has no late skip on seeds 1 to 8.
