# An output FIFO without a reader blocked the viewer

Found by an independent test of the outputs (`unopened_fifo_blocks_the_viewer`). HTTP players got nothing, and the log
named no cause.

**Cause.** `open` blocks until a reader exists, and ran before the event loop.

**Fix.** `watch` holds the reading end for the moment in which it opens the writing end. Until a reader comes, the FIFO
counts as a stalled player.

**Test.** `FileOutputTest.OpensAFifoWithoutAReaderAndRefusesASecondWriter`.
