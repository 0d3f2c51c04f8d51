# A publisher without input displaced a paused one

Found by an independent test of the core (`publisher_without_input_displaces_paused_one`). A pause of 1.8 s cost a segment if the next program's
publisher was waiting on an empty pipe.

**Cause.** Only `--standby` needed input for a takeover. The resumed publisher stepped down, and its open segment expired before it took over again.

**Fix.** During a stream, any standby that has never had input waits 3 s. An independent test of the operator's tools showed the same skip
beside a publisher whose feed had stopped, and at a live delay of 6 s. The wait now also applies to a silent feed, and is 1 s less than the live delay.

**Tests.** `PublisherReturnTest.PublisherWithoutInputDoesNotDisplaceOneThatReturnsInTime`,
`PublisherWhoseFeedHasStoppedDoesNotDisplaceOneThatReturnsInTime` and `PublisherWithoutInputWaitsLongerAtALongerLiveDelay`.
