# A stream ended although a standby had part of a segment more

Found by an independent test of the operator's tools (`primary_ends_stream_before_standby_tail.py`). Two pipes closed
0.45 s apart. The primary marked the end, the standby published its rest afterwards, and viewers skipped that or had
exited. Version 0.2.0 did not have this bug.

**Cause.** The active publisher holds its last segment, to publish it with the marker. A standby whose own last segment
lacked a commit assumed that the two were equal, and withdrew its offer.

**Fix.** That standby stays on offer and sends the timestamp at which its input ended. The active publisher ignores the
offer only if its own input ended there too. Publishing the last segment at once also worked, but gave every stream with
a standby an empty last segment.

**Cost.** Four more bytes in those heartbeats. If the two inputs differ, the end comes 0.55 s later.

**Test.** `InputEndTest.StreamEndsAfterTheLongerOfTwoPipesThatEndWithinOneSegment`.
