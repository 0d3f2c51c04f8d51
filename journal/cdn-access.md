# Checking fans' links at a CDN

## Problem

With `--hls-url`, a revoked or expired link played whenever no seeder answered the page, which any fan can arrange. The token cannot go to the
CDN, because it holds the content secret, and stored tokens cannot get a new field.

## Who checks

Only the chosen options were built.

| option | result |
| --- | --- |
| nginx's `secure_link` with a key that derives from the content secret | Every token holds that secret, so a revoked fan could sign for ever. |
| Seeders issue signed tickets | The fans who need HLS reach no seeder. |
| The origin gets the seeder key and joins the gossip of revocations | It could then make tokens, and would need a state directory. |
| The origin relays the credential to a seeder | Chosen. It needs no new key, option or file, and the CDN and the seeders cannot disagree for long. |

A denial needs a second seeder, as a viewer's does, because one wrong clock would otherwise refuse a share of all fans. Seeders answer only operators'
tokens, from the queue of handshake replies, so fans cannot use up the answers directly.

## How the page sends it

| option | result |
| --- | --- |
| Always as a query parameter | An existing CDN would cache each fan's addresses apart, and send the whole audience to its origins. |
| As a header or a cookie | A header needs a preflight that existing CDNs refuse, and built-in players cannot set it. Browsers block third-party cookies. |
| A placeholder in `--hls-url` | An existing braidcast.json would stop working when the CDN begins to check. |
| As a query parameter, after a 401 that asks for it | Chosen. The CDN's configuration is the only switch. |

The challenge also solved a problem that I had not planned for: the page tolerates a device whose date is three days off, and such a device would
make credentials that have already expired. The 401 carries the origin's time.

## Cost

One origin answered 23,698 to 24,545 checks a second, with a 99th percentile of 13 ms, and skipped no segment (three runs of `wrk -t1 -c200 -d5` on `/access`;
real processes on two cores of one machine, with five seeders on loopback). A check holds one of the origin's 256 connections for a round trip to a seeder, so
distant seeders lower that rate in proportion. The CDN caches each answer for 10 s.

## Naming the cause on the pages

A failed WebTransport handshake looks the same for a dead link, stopped seeders and a certificate of new keys. The page now asks its web server for
braidcast.json during an outage. An answer clears the fan's connection, and another certificate hash for the current week proves that the keys changed.
Stopped seeders and a network that blocks UDP still look alike, so the message names both. An embedded player follows the file beside its scripts only if
that equalled its settings at the start, since one site may embed several pools.

The local page said "not running" because `watch` had exited before the next poll. It now serves its error for 1 s, and the page keeps that until another viewer answers.
