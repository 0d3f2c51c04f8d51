# `/metrics` was malformed with two streams

Found by an independent test (`metrics_of_two_streams_are_malformed`): `promtool check metrics` failed with "second HELP line".

**Cause.** `format_metrics` made one family for each sample. **Fix.** It groups the samples by name, for every role.

**Test.** `fetch_metrics` of the end-to-end tests now rejects a repeated TYPE line in every scrape, which includes seeders and origins with several streams.
