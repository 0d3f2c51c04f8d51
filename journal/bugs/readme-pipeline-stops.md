# The README's example did not stream from a terminal

Found by an independent test of the operator's tools (`readme_pipeline_stops_in_terminal`). ffmpeg and the publisher
were stopped.

**Cause.** A background ffmpeg configures the terminal, and the resulting SIGTTOU stops its whole pipeline.

**Fix.** `-nostdin`.

**Test.** `test_background_ffmpeg_does_not_use_the_terminal`.
