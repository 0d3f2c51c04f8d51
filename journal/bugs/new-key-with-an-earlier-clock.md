# A new stream key with an earlier clock stopped running viewers

Found by an independent test (`new_key_with_earlier_clock_stops_viewers`).

**Symptom.** The last publisher's clock was 10 minutes ahead, and the next had a new key without `--replaces`. A running viewer played 0 of 20 segments and reported none.

**Cause.** The new key's replica began without an epoch, so its publisher numbered from its own clock, below the viewer's epoch. The viewer's EpochReport had the old key's signature, which the seeders no longer accept.

**Options.**

| option | result |
| --- | --- |
| Accept a report that an earlier key has signed. | Rejected. The holder of a withdrawn key could force a new epoch every 2 s. |
| Let the viewer return to a lower epoch under a newer key. | Rejected. Every output relies on ascending numbers. |
| Let the seeders remember the number. | Chosen. |

**Fix.** A seeder keeps the highest number of each replica that it removes, and of its saved ends. Until it knows an epoch, its heartbeats carry that number in extension 72, and the publisher begins above it.

**Cost.** The number is not signed, so a seeder can raise a publisher's next epoch, up to 2^52. It cannot end one. A publisher of 0.4.0 ignores the extension.

**After a restart.** The number of a stream without an end was not saved, so a restart of all seeders between the two keys still stopped running viewers. Seeders now save one commit for each epoch of a named stream, and another every 90,000 segments.
A new epoch leaves 180,000 numbers to its predecessor, so that suffices. The commits have their own file, because a seeder of 0.4.0 takes each line of `final-commits` for an end.

**Limit.** Seeders that have all lost their state know nothing. Only viewers do, and their word would let any token raise the numbers to 2^52.

**Tests.** `StreamBoundaryTest.ViewerContinuesWithANewKeyAndAnEarlierClock`, `NamedStreamBoundaryTest.SavedEndKeepsTheNumbersOfANewKeyAscending` and `RestartKeepsTheNumbersOfAnUnendedStreamForAnotherKey`.
