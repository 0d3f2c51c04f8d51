# A copy that was over 12 s late was published again

Recorded as a limit, and shown on real processes by an independent test (`very_late_copy_repeats_media`): a copy that was 35 s late repeated 20 segments.

**Cause.** A successor searched its input only within 12.75 s of each commit. The limit was said to follow from two equal histories, a late copy and a clip that is sent again. That proves nothing,
because omitting and reporting is right for both.

**Options.**

| option | result |
| --- | --- |
| Raise `kMaxCopyLag`. | Rejected by reasoning. Every takeover on a loop with an unknown lag would omit 42 s instead of 12 s, and bounds and buffers would grow as much. |
| Let viewers drop any digest that they have played. | Rejected by reasoning. Restarting a sender on the same file after ten minutes would show nothing for ten minutes, and a viewer that joined meanwhile would still step back. |
| Compare the input with the commits that have its timestamps. | Chosen. It omits media only with the evidence of equal bytes. |

**Fix.** `detect_very_late_copy` covers lags up to the seeders' window plus 12 s. The successor continues at the next byte behind a gap from 0, and reports itself as idle until then, so that a primary that recovers takes the stream back.

**Result.** On seeds 1100001 to 1100300 of `continuity`, scenarios with a repeat fell from 7 to 4, and no other count of violations changed. `copies` is unchanged. All four that remain loop or have filler.

**A regression of the first fix.** One matching segment decided for good, so an encoder that restarted with the same 2 s of color bars lost as much new media as its first run had lasted. An independent test found that
(`restart_with_same_intro_omits_new_media`). 1.5 s of other bytes after the match now refute it, and the input that has waited is published (`RestartedEncoderWithTheSameIntroLosesNoNewMedia`).

**What remains.** Some limit must stay, because the omission lasts as long as the lag. On a loop, equal bytes are no evidence, and after a restart of all servers the commits are gone.

**Cost.** A clip that is sent again within 42 s of an unfinished stream continues where that stopped. Another encoder whose timestamps are 12 to 42 s behind starts up to 12 s later, and catches up.

**Tests.** `SuccessionTest.CopyThatIsUpTo40SecondsLateRepeatsNothing`, `VeryLateCopyReturnsTheStreamToAPrimaryThatRecovers` and `OtherEncoderLosesNothingByTheComparisonWithAVeryLateCopy`.
