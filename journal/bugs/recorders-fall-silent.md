# The tests' pages fell silent

The audit saw a Chromium page post nothing after 0.5 s, and a Firefox page nothing for 7 s. One timing run never finished.

**Cause.** For Chromium it is the recorder, which chained its requests, so one rejection ended the record. In a private network namespace,
13 new interfaces did not reproduce that, because a connection on loopback is pending for only microseconds. With every sixth SYN dropped,
the chain survived 5 s without a new interface, and then ended at the first with "Failed to fetch", after 122 events. The page itself kept
running. Firefox's silence and the timing run were not reproduced.

**Fix.** All three recorders post through tests/e2e/ordered_post.js, which repeats a failed request. The server drops a repetition by its
number.

**Test.** In the same experiment, the new recorder delivered 505 of 505 events. It is not in the suite.
