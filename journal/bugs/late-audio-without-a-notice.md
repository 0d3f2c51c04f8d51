# Audio that was muxed late became silence without a notice

It was a known issue.

**Cause.** The page writes silence for audio that has not arrived when its picture is due. Waiting for it would break the promised delay.

**Fix.** A notice appears once every segment's audio has been late for 2.5 s. Late audio that fits within the live delay plays as before.

**Test.** tests/browser/live_player_test.js.
