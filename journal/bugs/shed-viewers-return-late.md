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

## Still open on a shared core

[Later fixes](late-bursts-shrink-and-keep-the-pool-full.md) have removed most of the following.

On otherwise idle cores at 82 to 91%, the script failed in all 15 valid runs. It counted 2 to 119 late skips with about 550 viewers.
When the host was faster and carried about 1,050, it counted 16 to 956, the last of them 7 to 17 s after the trigger. With `--loss` it
counted no skip at all. In simulated traces at 87%, the last viewers collect partial grants and refusals until 4 s after the CPU has returned,
or hold grants and still skip; new sessions are served after the others' backlog.

| attempt, on six seeds | late skips | all skips, mean |
| --- | --- | --- |
| None | 14 | 1,092 |
| Readmission up to 1.2 times the former demand, with the failover reserve open | 8 | 1,069 |
| New sessions have the lowest priority for 1 s, not 4 to 10 s | 9 | 768 |
| Both | 10 | 760 |

None ends the late skips, and the second removes what protects an audience from a crowd, so none was kept.
`KnownIssueCpuShortageTest.ShedViewersOfASharedCoreReturnLate` shows it.

## Still open beside a waiting crowd

A shed viewer begins a new session, and competes with the viewers that have never played. In a simulation, six seeders with 380 viewers lose half of their CPU time for 5 s, while 400 more join.
16 s after the CPU has returned, 130 and 91 of the 380 still wait on two seeds, and 198 and 149 of the crowd play. Where only the caps are short, the shorter retries suffice, and all earlier viewers return.

In one attempt, a shed viewer kept its session's age and marked its Hellos. For 60 s after a shedding, a seeder offered new viewers nothing within 1 s of such a Hello. 63 and 115 still waited, so it was not kept.
I did not trace why. A seeder that lacks CPU time drops most Hellos before it has verified them, so it may not see the marks.

`CpuOverloadTest.KnownIssueCrowdTakesTheCapacityOfShedViewers` shows it.
