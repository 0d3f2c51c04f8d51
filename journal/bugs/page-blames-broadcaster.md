# The pages blamed the broadcaster for failed seeders

Found by an independent test of the pages. With four of six seeders killed, they said that the broadcaster had
stopped sending.

**Cause.** A viewer sees only that nothing is published.

**Fix.** The message says just that.

**Test.** `test_hls_fallback_follows_pauses_stalls_and_the_next_stream` checks the message.
