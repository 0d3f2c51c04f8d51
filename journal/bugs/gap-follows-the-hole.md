# On plain UDP, a gap could follow the hole

Found by reading, with the fix for [played losses](input-loss-played.md).

**Cause.** The evidence for a loss arrived after the segment with the hole had been passed on.

| loss | outcome |
| --- | --- |
| 16 packets within a PES packet that spans frames | Fixed. After an [unusual pause](interleaved-audio-delays-publication.md) of over 50 ms within a PES packet of declared length, its counter confirms nothing until the length fits. Waiting for every such packet would delay most cuts of a constant-rate multiplex. |
| the same 16 packets, sent without a pause | Open. Only the end of the PES packet shows the loss. A wait for it at every cut passed the test, but raised the time to publication of an intact feed from at most 1,049 to 1,325 ms. A viewer with a 1,200 ms delay had 16 skips in 23 events instead of none (real processes, one run each). It was reverted. |
| a subtitle | No wait suffices. Until the next subtitle, which may follow the deadline, the datagrams equal those of an intact stream. |
| a whole audio PES packet, sent early and just before a cut | Open. Only a wait for audio at every cut covers it, and the publisher does not know which [viewers can afford it](udp-hold-delays-publication.md). A wait from half of the audio's interval passed the test, delayed cuts by up to 160 ms, and cost a viewer with a 1,200 ms delay 4 of 22 segments of an intact feed. It was reverted. |

A splice without an IDR picture stays a gap, because it equals a loss of whole pictures of 16 packets each.

**Tests.** `HiddenLossTest.GapCoversTheHoleWithinAnInterleavedPesPacket`. Each `UndetectableFaultTest` with `EqualsAnIntactStream`
in its name multiplexes a second source that gives the same datagrams at the same times.
