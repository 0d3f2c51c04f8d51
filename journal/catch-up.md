# Catching up after an outage

All figures are simulated.

## Problem

Many `recovery` violations followed the return of a cut-off publisher or of most of the pool. Counting the packets of each
sender in 50 ms steps showed the publisher's link idle, or busy with old segments, while viewers waited.

| symptom | cause | remedy |
| --- | --- | --- |
| Nothing moves for 100 to 250 ms. | Heartbeats backed off to 250 ms, and the connection was dropped after 2 s and reopened only after a reply. | Fed seeders probe faster, and poll the connection at the same time. |
| The last seeder has a segment 600 ms after the first. | The first peer to announce a part was asked for it, however small, and repairs never went back to the publisher. | Small peers are not asked for what the publisher holds. |
| The newest segments take 2 s after a restart of the pool. | Spare copies filled the 40 job slots that the newest segments could use, so those went to peers. | Spare copies get fewer slots. |
| They still take 1.2 s. | Required copies go first, and partial member tables made seven seeders take each one. | The newest go first if the link has time for both, and queued jobs lose a priority that no longer applies. |
| Three parts of the segment that the outage interrupted come 500 ms late. | The publisher had sent their standing jobs into the outage, and a Status lists only eight sent jobs. | The jobs of a silent publisher are withdrawn. |
| A slow publisher feeds too many seeders after a pause. | One long segment lowered the measured stream rate. | A segment counts with at most 1.5 times the mean duration. |

A fixed probe interval of 50 ms doubled the heartbeats of a pool of 500 during a pause, so it grows with the number of fed
seeders. A restarted seeder waits for three segments, not four: the fourth is past the default deadline.

## Results

Times are from the end of the fault until the commit of the last delayed segment, and until the last seeder has the
newest three. They are medians of 8 seeds in ms, at 50% utilization. The remedies were measured together, and with
changes to the viewer.

| fault | seeders, Mbit/s | commit before, after | spread before, after | worst spread before, after |
| --- | --- | --- | --- | --- |
| publisher cut off for 2.7 s | 10 of 18 | 335, 136 | 657, 150 | 814, 181 |
| publisher paused for 2.7 s | 10 of 18 | 87, 38 | 300, 56 | 472, 73 |
| publisher cut off for 2.7 s | 3 of 60 | 515, 410 | 304, 89 | 384, 108 |
| publisher cut off for 2.7 s | 40 of 3 | 305, 421 | 2,126, 632 | 4,100, 732 |
| third seeder restarts | 3 of 60 | 82, 82 | 76, 76 | 111, 111 |
| third seeder reconnects | 3 of 60 | 189, 85 | 185, 77 | 232, 115 |
| 29 restart after 3 s | 30 of 6 | 128, 124 | 2,681, 500 | 3,231, 1,902 |
| 29 reconnect after 3 s | 30 of 6 | 275, 382 | 1,310, 519 | 1,643, 596 |

The publisher's link needs 4.4 ms for each copy, so 530 ms for 40 seeders and 380 ms for 29. The last commit is later in
two rows, because all seeders now share that link from the start. With three seeders the commit waits 375 ms for seeders
that may have started during the outage; shortening that needs faster heartbeats from unregistered seeders, which a pool
of 3,000 would send all at once.

## How long a segment waits for its quorum

The limit was 3 s, whatever the viewers' live delay. Keeping every segment for the longest delay, 25 s, would put up to 24
useless segments ahead of the first useful one for default viewers, because commits are in order. Viewers could report
their delay, but then one of them could cause that for all. It is therefore an option of the publisher. A seeder dated a
late commit by the fixed 3 s, so the commit now states its delay.

## Small seeders that the publisher does not feed

The guess was that parts spread slowly in pools of small seeders. Up to about 190 they are all fed, and do not. Viewers
skipped when some were cut off from the publisher: each then took a whole stream from its peers, ahead of their viewers,
to offer less than that. The 60 scenarios have 12 to 45 seeders of 0.35 to 2 times the stream's rate, of which 10 to 80%
are isolated for 8 s just after one fails. In 20 of them the connected seeders cannot carry the audience at all.

| rule for an isolated seeder while six others are fed | runs that break `recovery` | skips |
| --- | --- | --- |
| it fetches like any other | 31 | 1,073 |
| spare capacity only, below the stream's rate | 26 | 869 |
| below 1.5 times that rate | 24 | 836 |
| it also cancels the live fetches that it has begun | 25 | 805 |

With fewer than six fed seeders, all isolated ones still fetch every segment, although the quorum needs only a few.

The rule also applies to the seeders of a large pool that are never fed. With 400 seeders of 2 to 8 Mbit/s and no fault,
130 viewers skipped 120 segments before and 2 after, and 200 viewers 738 and 22 (one seed each).
