# A clip that was sent again passed for a very late copy

Found by rerunning the earlier releases' scripts (`repeated_clip_is_never_published`), which 0.4.0 passes. A publisher was restarted, and the same 15 s clip
was sent again 21 s after its first start. Nothing was published or reported, and `/health` answered 200.

**Cause.** The [rule for copies of up to 42 s](very-late-copy.md) took the clip for one, and waited for the byte after its end. The test that covers this
case had been moved from 13 s to 43 s along with that rule, which is why it did not fail.

**Fix.** The rule does not apply if the publisher has seen its feed begin after the stream stopped. A standby's late copy is already flowing by then, and
so is the feed of a restarted publisher.

**Cost.** A copy whose lag exceeds the length of the stream so far repeats it, as in 0.4.0.

**Test.** `ClipThatIsSentAgainBeyondTheLagOfACopyIsPublished`, at 13 s again.
