# `watch` found the only live seeder of a long list slowly

Recorded for 0.4.0, and shown by `last_live_seeder_is_found_slowly`: with 59 dead entries of 60, starts took up to 22 s.

**Cause.** A viewer had 36 probes before its first contact, whatever the length of its list, and then one in up to 2 s.

**Fix.** It has two for each entry. After a second without any answer, each round probes an eighth of the list. Doing that from the start would have tripled the Hellos of every ordinary join with a long list,
since three rounds leave before the first answer on a 300 ms link. Lists of up to 18 entries are probed as before.

**Result.** The slowest of 40 real viewers started after 3.8 s.

**Test.** `LongSeederListTest`, with 17 to 200 entries, replaces the real-time expected failure. It allows 7 s where that allowed 8.

**Chromium stays slow.** It needs 30 handshakes on average for such a list, delays them by a minute after 14 failures, and lets a page send no other UDP datagram to a seeder.
