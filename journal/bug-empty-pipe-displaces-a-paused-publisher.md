# A publisher without input displaced a paused one

Found by an independent test of the core (`publisher_without_input_displaces_paused_one`). A pause of 1.8 s cost a segment if the next program's
publisher was waiting on an empty pipe.

**Cause.** Only `--standby` needed input for a takeover. The resumed publisher stepped down, and its open segment expired before it took over again.

**Fix.** During a stream, any standby that has never had input waits 3 s.

**Test.** `PublisherReturnTest.PublisherWithoutInputDoesNotDisplaceOneThatReturnsInTime`.
