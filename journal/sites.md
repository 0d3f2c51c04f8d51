# Sites

Seeders drew peers by cap alone, and the quorum formed among those nearest to the publisher. All figures are simulated, with sites 80 ms apart and one seed, unless
they say otherwise. The packet size and the input logic changed between the two sides of each arrow.

| seeders, sites | copies between sites | fewest holders outside one site | viewers' remote traffic | median commit delay |
| --- | --- | --- | --- | --- |
| 12, 3 | 8 → 6 | 8 → 8 | 19.6 → 9.1% | 82 → 83 ms |
| 30, 3 (`sites`) | 20 → 6 | 0 → 17 | 13.7 → 3.1% | 10 → 82 ms |
| 240, 4 | 105 → 9 | 0 → 34 | 14.7 → 1.0% | 15 → 82 ms |
| 600, 5 | 375 → 12 | 0 → 480 | 11.5 → 0% | 3 → 82 ms |

Each rule has its own column. A build whose seeders ignored the gateway flag showed that feeding three per site gains little alone: 15.6 copies with 30 seeders, and 96 with 240.
Ranking remote seeders like full ones gave 10.7, 5.0 and 1.7% of remote traffic in the first three rows, and probing local candidates first gave the rest.

`bench/search_scenarios.py --ranges sites --count 60` has no violation, and skips 0 of 106,384 viewer-segments.

## The quorum after the loss of a site

With two acknowledgements per site, two remaining sites give four of five. If the limit rose only when the dead site's registrations expire, every site failure would stop
commits for 1 to 1.75 s. It therefore counts only voters that were heard within 0.5 s.

## Feeding dead seeders

In a pool of over 128, most registrations last 1.75 s, and a standby replaced each dead fed seeder with another dead one of the nearest site. A slow seeder also learns of its
feed only at its next heartbeat. A feed now starts only with a heartbeat, or for a voter. A much better slow seeder first becomes a voter, by a heartbeat.

With 150 seeders, of which the 50 near ones fail with the publisher, that change alone took the first commit from 1,261 to 747 ms, the skips from 104 to 15 of 34,608, and the `recovery`
violations from 19 to 0. With all other changes, four seeds still skip 5 to 18, against 0 to 3 with 126 seeders, although the first commits are about as fast.
In the one that was examined, viewers beyond 160 ms missed the segment that was open at the failure. The cause is not known. `SiteTest.StandbyOfALargePoolFeedsNoFailedSeeder` takes 2,039 ms without the rule.
The same case on real processes needs four idle cores, and was not repeated.

## What it costs

The seeders now make the copies that the publisher made. With caps of 25 Mbit/s (`site_loss` at a scale of 0.25), that is 12% of a site's capacity.

| viewers' share of the remaining caps | without `--site`: skips in six seeds | with it |
| --- | --- | --- |
| 80% | 0 | 5 to 15 of about 2,620, and `recovery` fails |
| 69% | | 0 |

`lab` agreed at 80%, on two saturated cores: 3.1 copies per site, three holders outside any site, and 16 skips. A higher threshold for gateways than four times the stream's rate
would avoid that, but would also ignore `--site` for small seeders with room to spare. The utilization must include the copies.

## Remote senders of a new viewer

A new viewer chooses its senders before it knows all near seeders, and replaced a remote one with a probability of 30% per probe. It now does so at the first better near offer.
With four seeders in each of three sites, the remote share of the first 10 s fell from 9.9 to 7.7%, as the mean of eight seeds. Four of those had exceeded 10%, and none does now.
