# A viewer could not join through a seeder without its stream

Found by an independent test (`viewer_cannot_join_through_a_seeder_without_its_stream`).

**Symptom.** A viewer whose bootstrap seeders lacked `--publisher` played 0 of 24 segments. A seeder that was too small for a named stream did the same, and omitted it from lists.

**Cause.** The refusal names no other seeder.

**Fix.** Seeders pass their own signed member records to peers that lack a stream, and those answer its viewers with a Welcome that has members and no rate. Viewers of 0.4.0 and
WebSocket viewers need no change. Plain addresses in the refusal were rejected, because one seeder could then aim the whole audience's Hellos at any host.
For that reason, a viewer that waits for a stream that has no records yet still knows only its bootstrap seeders.

**Cost.** About 120 bytes in the summaries of a seeder with the default stream.

**Tests.** `SeederReportTest.SeederWithoutTheDefaultStreamRefersItsViewers` and `SeederThatRefusesAStreamListsItAndRefersItsViewers`.
