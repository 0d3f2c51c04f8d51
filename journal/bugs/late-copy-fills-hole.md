# A late copy filled an earlier gap out of order

Found by an independent test (`late_copy_fills_earlier_gap_out_of_order`). After two changes of sender, the recording was 0 to 14 s, 20 to 23 s and then 17 to 20 s.

**Cause.** `PacketHistory` recorded missed timestamps only after a pause in the arrivals. An earlier copy passes over media without one.

**Fix.** It also records them at each change of sender.

**Cost.** None. The estimate of the first gap is still by arrival time, 1 ms in that test, because another encoder's clock can be 6 s ahead too.

**Test.** `LateCopyDoesNotFillWhatAnEarlierOneHasPassedOver`.
