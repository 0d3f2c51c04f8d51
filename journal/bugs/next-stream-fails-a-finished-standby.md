# The next stream made a finished standby fail

Found by a search of random stream ends in the simulator (4 of 700). A standby returned from an outage and learned of its file's end.
It then exited with "the end of the stream could not be published", on which a supervisor would publish the file again.

**Cause.** It stays for 2 s after an outage. A commit of the next stream in that time replaced the end marker as the newest.

**Fix.** A standby that has nothing left to publish stays finished, unless its input turns out to contain the stream.

**Cost.** None.

**Test.** `SuccessionTest.NextStreamIsNoErrorOfAStandbyThatHasSeenTheEnd`.
