# A copy of a feed repeated or lost media when it took over

Found by an independent test of the inputs (`copy_after_failure_repeats_media`, `copy_of_multiplex_repeats_media`,
`intact_copies_false_gap`).

**Cause.** Only feeds that had overlapped in time were compared, over their last 256 PES packets. An aligned copy still
counted as a new sender, after which a pause of the encoder was a loss.

**Fix.** Every successor is aligned by content, over 10 s, and the switch waits until it has the two PES packets that
this needs. An aligned copy is continuous. An encoder that restarts with the same file would now look like a late copy,
so a sender that begins with its predecessor's first PES packet, over 1 s later and after that has stopped, is none.

**Tests.** `FeedCopyTest`.
