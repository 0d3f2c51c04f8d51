# An early takeover repeats a stream that begins with a still picture

Open. Found by an independent test of the publisher on real processes.

**Symptom.** The input has one picture and 12 s of audio. If the active publisher is killed after 3.6 s, the standby publishes from byte 0.
Viewers play 2.5 s twice, with no report. A takeover after 8 s is exact.

**Cause.** After a single frame, the audio becomes the boundary stream only after 6 s. Until then every segment has a duration of 1 ms and the
same end timestamp. `CommitLocator` locates such a segment only relative to a located commit, and there is none. `find_resume_point` then uses
the timestamps, by which the first segment is within `kCutTolerance` of the predecessor's end.

**Why it is open.** Matching these segments by digest alone is unsafe, because segments of only tables and filler recur.

**Test.** `CommitLocatorTest.KnownIssueTakeoverAfterAnInitialStillPictureRepeatsTheStream`.

**Related.** Two publishers that read a file of that clip followed by a slide show (one picture per 2 s) took over from each other
2 to 10 times without a fault, and repeated 2 to 6 s at a time. The cause of those takeovers is unknown.
`test_file_of_still_pictures_causes_no_takeover` is the expected failure.
