# The session limit excluded browsers beside free capacity

Found by an independent test of the limits. With a stream of 400 kbit/s, 78 to 83 of 500 WebTransport viewers never started and logged
`no seeder answers`, while the seeders were at 63% of their caps.

**Cause.** A thread kept one session for each 200 kbit/s of the cap, which assumed a stream of a few Mbit/s. A browser needs four to eight
senders and two to four spares at any bitrate. A full session table drops an Initial, so no Welcome could say why the viewer waited.

**Fix.** The limit follows from the smallest grant: two sessions for each 50 kbit/s. The ledger therefore refuses first, with a reason.
The bounds of 256 and 32,768 stay, and the second is more than a thread's CPU time serves.

**Cost.** A full table takes 0.32 MB for each Mbit/s of the cap instead of 0.04, and still at most 250 MB.

**Test.** `test_all_browsers_of_a_small_stream_start_while_the_caps_suffice`, which was an expected failure. On real processes, all 500 start.
