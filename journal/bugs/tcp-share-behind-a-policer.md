# A viewer takes over two TCP shares behind a small bucket

**Found by** `shared_policer`. It is open: in `small_bucket`, no viewer can both play the stream and keep the limit.

Streams of 300, 1,000, 2,000, 3,000 and 4,000 kbit/s take 0.22, 0.63, 1.35, 2.08 and 3.41 shares on that link (simulated, two
viewers, 60 s). Up to 3,000 that is proportional, so each TCP flow gets about 0.21 Mbit/s whatever the viewer does: its own bursts
limit it. Two shares for each of eight senders are 3.4 Mbit/s, and the stream needs 4.3. Keeping the limit would mean skipping
a fifth of the segments with a quarter of the link idle. At 4,000 kbit/s the flows do lose about 30% of their rate.

**Test.** `KnownIssueTest.ViewerIsNotTcpFriendlyBehindAPolicer`.
