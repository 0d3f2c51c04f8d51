# `status` counted 67 viewers for 40

Found by an independent test (`status_overcounts_viewers`).

**Symptom.** With a keyframe every 1.2 s, `status` and the metric showed 65 to 67 viewers for 40.

**Cause.** Reported segments were multiplied by the target duration, but keyframes cut segments of 1,000 and 200 ms.

**Fix.** The meter uses the mean duration of the last 12 s of commits.

**Cost.** None.

**Tests.** `AudienceMeterTest`.
