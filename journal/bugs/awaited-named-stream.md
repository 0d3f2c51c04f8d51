# A viewer that waited for a named stream lost its start

Found by independent tests (`awaited_named_stream_loses_its_start`, `restarted_recorder_of_named_stream_has_a_hole` and `page_blames_servers_before_named_stream`).

**Symptom.** Viewers that had waited for 15 s lacked the first 1 to 4 s, with no event: 8 to 10 of 45 on the worst link, and 7 to 10 of 15 with an outage of 2.4 s.
Restarted recorders told the publisher too late where they had stopped. The page said that the servers were down.

**Cause.** Until a named stream is announced, seeders answer with the refusal `kUnknownStream`, and the viewer treated that like silence. Its probes backed off to one in 4 s,
and its first Welcome made it a viewer that joins a running stream, which reports nothing before its first segment.

**Fix.** That refusal is now an answer in three places.

- `StartSelector` takes it for a first Welcome without a commit. A seeder that has just started refuses a running stream in the same way, so the refusal does not count if
  the first real Welcome shows that the stream began earlier.
- `ProbeBudget` allows two probes a second while refusals arrive, and backs off only by the silence since the last one.
- The status and `is_isolated` count it.

It is kept apart from the contact time. That time also clears other refusals, starts the survey of a join and confirms an end to a CDN origin, and a seeder without the stream proves none of those.

**Cost.** A waiting viewer sends about two Hellos a second to its bootstrap seeders instead of 0.6. A seeder that drops them still causes the backoff.

**Tests.** `StreamBoundaryTest`, which runs each case on the default stream and on a named one.
