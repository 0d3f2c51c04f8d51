# Filler was discarded from a pipe, or ended its publisher

Found by an independent test of the inputs: `slide_show_packets_discarded.py` and `pipe_null_packets_exit.py`.

**Symptom.** A third of a slide show's bytes was missing, with status 0. The publisher exited after 32 MiB of null packets.

**Cause.** The gate kept only the last second of filler before a frame. The pacer counted filler as media without a clock.

**Fix.** A pipe's filler waits 1 s, in which a standby takes over at the next byte, and then passes, also at the end of the
input. It still does not count as input. A network input keeps all filler between two frames up to 10 s and 3 MiB apart;
more is an outage of the source. The pacer's limit counts only media, except before a file's first timestamp.

**Cost.** Viewers of a pipe receive the null packets of an outage.

**Tests.** `FillerGateTest.KeepsTheFillerOfASlideShowAndAllFillerOfAPipe`, `UnpacedInputTest` and
`PacerTest.AcceptsAnyAmountOfNullPacketsAfterMediaOrOnAPipe`.
