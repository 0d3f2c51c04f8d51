# A takeover early in a stream's second match omitted up to 10 s

Found by an independent test on real processes (`core4_takeover_early_in_second_match_omits_media`). Both publishers had started before their common feed, and the standby had every byte.

**Cause.** A match from a network input has no end, so the next one continues its timeline. Only the first commit of a timeline was marked as the start of a feed, from which a standby measures its lag.
The jump between the matches makes the timestamps irregular, so a standby without that lag waited for 12.75 s of input.

That restriction was meant for two restarted publishers whose looping feeds return together in different iterations.

**Fix.** A feed also counts as new if it follows a break at which the timestamps jump, unless the predecessor's were irregular too and it stopped under 12 s earlier. That leaves out the restart within a known loop.

**Test.** `SuccessionTest.TakeoverEarlyInASecondMatchOmitsNothing`.
