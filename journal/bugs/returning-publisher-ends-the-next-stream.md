# The publisher of an ended stream marked the end of the next one

Found by an independent test of the core (`returning_publisher_ends_next_stream`). It returned from an outage, omitted the rest of its file,
and took over when the next program's publisher was restarted. Recorders exited after 4 of 14 s, and the program began again.

**Cause.** Any publisher whose input had ended marked the end of an unfinished stream.

**Fix.** An input that wholly belongs to an earlier stream begins no epoch and marks no end.

**Test.** `PublisherReturnTest.PublisherOfAnEndedStreamDoesNotEndTheNext`.
