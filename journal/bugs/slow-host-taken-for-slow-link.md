# A seeder on a slow host underestimates its link

Found in a benchmark that slowed each send. Idle seeders then refuse viewers, and `status` shows too little capacity.

**Cause.** The uplink's rate follows from the gaps in a train of probes. If the host takes longer to send a probe than the
link does, those gaps measure the host; see [capacity-estimator.md](../capacity-estimator.md).

**What failed.** The driver reported the CPU time of sending each train, and a gap within 1.25 times that time set no limit. With a tc
filter of 21,000 steps on every message, seeders with caps of 1 Gbit/s then offered 219 to 240 Mbit/s instead of 12 to 17.

An independent test of links, `slow_host_hides_slow_seeder_link.py`, showed that this also hid real links. Seeders with links of
60 Mbit/s and about 150 us per message offered 180 Mbit/s and admitted a crowd. The 30 viewers that were playing skipped 543 of 955
segments, against none before; loss reports did not protect them within 25 s. That is worse than refusals, so the change was reverted.
A train that the host spaces gives only a lower bound of the link's rate.

**Fix.** Media leaves in `UDP_SEGMENT` messages, but a train was up to 32 separate ones. `SendBatch` now joins successive copies of a message, so a train is three
messages, and the link spaces it again. The simulator's CPU model does the same. A host without segmentation offload sends its media as slowly as its trains, so its estimate is right.

**Tests.** `OverstatedCapTest.SlowHostIsNotTakenForASlowLink`: 20 of 60 viewers never started, and now all do. `SlowHostDoesNotHideASlowLink` is the case that the first attempt broke.
Both are simulated. `SendBatchTest` checks the joined message on a real socket; the run with a tc filter was not repeated.
