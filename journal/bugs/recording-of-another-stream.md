# A recording continued with another stream

Found by an independent test (`recording_continues_with_another_stream`).

**Symptom.** `watch --output` with another `--stream` appended that match, omitted 7 s of it as possible repeats, and reported a bounded gap between the two.

**Cause.** The saved cursor was used without a look at the stream of its commit.

**Fix.** `watch` refuses the file with status 2. A recording without its position file names no stream, and is still continued.

**Test.** `test_one_ticket_plays_two_streams_until_one_key_is_revoked`.
