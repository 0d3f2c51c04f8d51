# `publish` exited with 0 although an outage had cost viewers media

Found by an independent test of the takeover fixes: after a pause of all seeders for 6 s, viewers of a file skipped 2 s.

**Cause.** A file's overdue segments are offered again, so no byte counted as missing. Viewers that had heard of them had
already reported them. A simulated sweep showed two more cases, also with a pipe: a commit that the seeders get only after
the pause, and one so close to the deadline that no viewer can fetch the segment.

**Fix.** `DeliveryMonitor` counts a segment as late if it was offered again, also by a standby, or if three seeders confirm
its commit only in the last quarter of the live delay, after a wait of over a quarter. The status is then 1, or
[3 for a file](service-repeats-a-late-file.md).

Of 1,680 simulated pauses of 1.2 to 5 s, none now ends with a skip and status 0. Letting viewers wait for a file's segment
was rejected untried, because they must report by the deadline and cannot know whether the publisher is alive.

**Second fix.** The same kind of test (`paused_file_publisher_exits_with_success`) paused the publisher within a segment.
The wait was counted from the segment's end, which followed the pause. It now counts from the moment that the segment gets
its number (`FileInputTest.PauseOfThePublisherWithinASegmentIsReported`).

**Cost.** The publisher does not know what each viewer has played. The status can be 1 from an outage of 2 s on, although a
near viewer lost nothing. A restarted publisher does not answer for the time before its start.

**Tests.** `SuccessionTest.PauseOfAllSeedersIsAnErrorIfItCostsMedia` and `StandbyThatContinuesAFileAfterItsDeadlineReportsAnError`.
