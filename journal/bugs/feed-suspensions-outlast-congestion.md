# Seeders were not fed for 30 s after the publisher's uplink recovered

Found by running `StalledPublisherDetectsTheEndOfALongCongestion` on other seeds. With 8 of seeds 1 to 12, its viewer skipped segments
that began over 6.6 s after the congestion.

**Cause.** A stalled publisher replaces its late fed seeder every 5 s, and suspends it for 30 s. When the limit ended, most of a
small pool was still suspended, and seeders with caps near the stream's rate could not make up for that.

**Fix.** The suspensions end when the rate of a limited uplink more than doubles. All twelve seeds pass (simulated).

**What failed.** Probing every second instead of every 4 s: 6 of the 12 still failed.

**Cost.** A seeder that was late through its own fault is tried once more.

**Test.** That test, now with four seeds.
