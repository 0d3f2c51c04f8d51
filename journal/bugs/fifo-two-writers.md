# Two viewers garbled one FIFO

Found by an independent test of the outputs (`two_viewers_interleave_in_one_fifo`). Both exited with 0.

**Cause.** Only regular files were locked.

**Fix.** A FIFO is locked too.

**Test.** `FileOutputTest.OpensAFifoWithoutAReaderAndRefusesASecondWriter`.
