# A slow host was taken for a slow link

Found by the overload benchmark and the simulator's CPU model, both of which were then changed to avoid it.

**Symptom.** Idle seeders with a high cost per message advertised a fraction of their caps, and refused viewers.

**Cause.** The host spaced the probes of a train as evenly as a link does. Media leaves in bursts, so it is not limited to that rate.

**Fix.** The driver reports the CPU time of sending each train. A gap within 1.25 times that time sets no limit. The thread's CPU
time is used because a preemption after the last probe would lengthen the elapsed time, and hide a real link.

Real processes, four seeders with caps of 1 Gbit/s, one run each. Figures are the available rates in `status`, in Mbit/s.

| fault | before | now |
| --- | --- | --- |
| A tc filter of 21,000 steps on every message | 12 to 17 | 219 to 240 |
| One seeder behind an HTB class of 20 Mbit/s | 24 | 19 |

**Cost.** Each train takes two clock readings and a system call of its own. A link that is faster than the host's lone messages
is found only by the viewers' loss reports. The estimate behind a token bucket was not examined.

**Test.** `SlowHostTest`.
