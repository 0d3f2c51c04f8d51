# A standby with an earlier feed lost media before it had a segment in common with the stream

Found as leads of an independent test of the fixes, and reproduced in the simulator.

| symptom | cause | fix |
| --- | --- | --- |
| A standby that was 7 s ahead took over after a gap of 1 s, and discarded 5 s more. | It kept its predecessor's deadlines only when it continued at the next byte. | It keeps them at any position on the same timeline. |
| A standby whose pipe was 11 s ahead exited before the stream reached it. After a kill, the stream never ended. | Without a matched segment it stayed for one live delay. | It stays for up to 13 s while its timestamps fit an earlier copy. |

**Cost.** A standby on another encoder's short pipe with such timestamps exits up to 9 s later.

**Tests.** `SuccessionTest.StandbyWithAnEarlierFeedAndNoCommonSegmentDiscardsNothing` and
`StandbyWhosePipeEndsAheadOfTheStreamStaysUntilItsEnd`.
