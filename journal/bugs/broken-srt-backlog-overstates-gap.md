# The backlog of a broken SRT connection overstated the next gap

Found by an independent test of the connectors (`srt_timeout_during_pause_overstates_gap`): 13 to 15.5 s were reported for 10.2 s.

**Cause.** libsrt gives no times once a connection is broken, so all of the backlog of a paused publisher was dated at the start
of the pause. Its duration then counted as media, and again in the gap to the next encoder.

**Fix.** Such messages are dated by the steps of the PCR since the last one with a time.

**Cost.** None. Messages that do not begin with a transport packet keep the old date.

**Test.** `SrtArrivalClockTest.PcrDatesTheBacklogOfABrokenConnection`.
