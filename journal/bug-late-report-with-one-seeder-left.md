# A viewer reported skips late while one seeder was left (open)

Found by an independent check of a record under random faults, at 9b6d954 (hostile seed 94001, one of ten runs). Five of seven seeders
were cut off for 9 s, and a sixth was paused. A viewer with 10% loss and 240 ms had just been paused and had changed its address. It
reported nothing for 7 s, and then one skip 1.17 s after its deadline. Other viewers kept reporting. Three further runs of that seed had no violation.

**Cause.** Not traced. Presumably the viewer did not reach the remaining seeder, which had just restarted and paused.

No fix was attempted, and there is no test, because the fault has not been reproduced.
