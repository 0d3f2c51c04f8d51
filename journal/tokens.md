# Issuer key, revocation and viewer limits

A ticketing backend needed the publisher key and one process per token, and a leaked token could only be stopped with new
keys. Figures are from real processes on one busy machine unless they say otherwise. The rejected options were not built.

## Issuer key

Version 1 credentials derive from the pool secret, so a key that issued them could join as a seeder. Fans' tokens derive
from `derive(pool, "issuer")` instead, which existing seeder keys imply, and a spare bit of the role byte says so. The
token's size and format stay. A signature per token would add 47 us to a Hello that costs 3. One command issues 200,000
tokens in 0.80 to 0.83 s (three runs), and 2,000,000 in 6.1 s.

`status` refuses a fan's token, but seeders cannot enforce that: a viewer needs the same Welcomes. Confining each token
to a fixed subset of the pool would put an audience that shares one link on that subset.

## Revocation

| option | why not |
| --- | --- |
| In heartbeat replies | Nothing can be revoked while no publisher runs, and its link carries the list 3,000 times. |
| A file that the operator copies | It needs a second distribution system to meet 5 s. |
| One signed, versioned list | Two backends overwrite each other, and each change resends the list. |

The chosen form is a set of signed batches that only grows, spread by gossip and saved by every server. An idle seeder
sends two messages of 23 bytes per second.

| case | time |
| --- | --- |
| One token, 30 seeders: all know it; its viewer has exited (six runs) | 0.26 to 0.40 s; 1.7 to 2.0 s |
| 200,000 tokens in one command, 30 seeders (two runs) | 2.8 and 5.8 s |
| 3,000 gossip nodes in virtual time, 10% loss each way, 200 ms round trip (three seeds) | 2.6 to 2.9 s |

## Viewer limit

A seeder sees only some of a token's viewers, so counting there would allow about a quarter of the pool's size times the
limit. Seeders instead report to one member chosen by rendezvous hashing. Counting open connections would let a restarted
phone displace the television, so the counter looks at an instant 3.5 s ago and counts who was sending requests then.
Of 500 viewers with a limit of 2 on 30 seeders, 2 played after 8 s, in both runs.

A seeder knows only 128 members, so a larger pool has several counters per token. Simulated, with three tokens of 40
viewers each, a limit of 2, 0 to 10% loss, seed 1; entries are the viewers left of each token:

| design | run | 400 seeders | 1,000 | 3,000 |
| --- | --- | --- | --- | --- |
| fixed counters | 25 s | 4, 1, 3 | 7, 7, 7 | 18, 20, 20 |
| other counters every 8 s | 60 s | 2, 0, 1 | not run | not run |
| also ordered by session start, and the first refusal is final | 60 s | 2, 2, 2 | 2, 2, 2 | 5, 4, 5 |

The first two rows ended viewers that should have played. A denied viewer waited for three refusals, moved to other
seeders meanwhile, and looked new to their counters. I did not measure the last row's two changes apart.
