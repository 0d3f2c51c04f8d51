# The publisher fed the wrong seeders, or too many

Found by an independent test of the pool, with small publisher caps.

| script | cause | fix | longest wait, before and after |
| --- | --- | --- | --- |
| `draining_fed_seeders_stall_publication` | Peers leave a draining seeder, but it kept its feed. | Any other seeder replaces it. | 3.5 s and 1.4 s between commits |
| `bitrate_rise_overloads_publisher_feeds` | The number of feeds followed the mean rate, which a still picture lowers. | It follows the highest rate so far. | 2.3 s and 1.3 s from ingest to commit |

**Cost.** A publisher whose stream becomes smaller for good feeds fewer seeders than it could, until it restarts. A stream that
begins with a still picture still has too many feeds for its first full segment.

**Tests.** `SingleFeedTest`.
