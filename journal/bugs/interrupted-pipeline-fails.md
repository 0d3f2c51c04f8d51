# Ctrl-C on an encoder and its publisher failed, and left the stream without an end

Found by an independent test of the operator's tools (`interrupted_pipeline_exits_with_failure`). If the encoder's last frames
began another segment, `publish` idled for 2.5 s and exited with 1, and viewers kept waiting.

**Cause.** After a signal the publisher opened no segment, but it waited for all of an input that had ended.

**Fix.** Once the input has ended and no standby can continue it, the rest is published, with or without a signal.

**Cost.** None. An input that has not ended when the publisher exits still ends no stream, since a restart may follow.

**Test.** `SuccessionTest.InputThatEndsDuringAShutdownIsPublishedWhole`.
