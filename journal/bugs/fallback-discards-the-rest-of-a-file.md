# A returning publisher discarded a file that nobody had published

Found by an independent test of the takeover fixes (`fallback_streams_discard_rest_of_program`). While the primary was cut off, a standby
ended the stream with a short fallback file and began others. The primary omitted 41 of its 45 s, and exited with 0.

**Cause.** [The fix for a missed end](missed-end-repeats-a-file.md) assumed that the successor had the same file.

**Fix.** Such a successor ends the stream at the end of the file. If the file is longer than the ended stream, it continues after its last
published segment. If that length is unknown, the time since that segment bounds it. An omission counts as discarded input, unless the
lengths are equal or a commit in the window matches the end of the file.

**Cost.** A successor on a truncated copy causes a repetition. A rest that is shorter than the ended stream, or after two ends than the
outage, is still omitted. The status is then 3, also if the successor had the file and its last commit has left the window.

**Tests.** `PublisherReturnTest.FileContinuesIfTheEndedStreamWasTooShortForIt` and `OmissionOfAFileWithoutEvidenceIsAnError`.
