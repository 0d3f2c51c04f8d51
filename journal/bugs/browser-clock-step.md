# A step of the device's date cost the browser its buffer

**Found by** an independent test of the browser: `browser_skips_when_device_clock_steps_forward`. It skipped 3 or 4 segments.

**Cause.** `performance.now` stops in some suspensions, so the worker added each forward step of `Date.now` to the viewer's clock.

**Fix.** The clock is `performance.now` alone. After a step, the viewer polls its senders and holds its segments until a reading agrees
with its estimate. After a real suspension the readings move the estimate first, so stale segments are skipped.

**Cost.** A segment is skipped if no Status arrives between the step and its deadline.

**Test.** `PlayoutTest.HoldsASegmentUntilAReadingConfirmsADoubtfulClock`.
