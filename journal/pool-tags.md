# Two pools with one key set

A seeder of pool A restarted on its port with the publisher of pool B. A's seeders still had its signed record, fetched B's higher epoch from it, and made
A's publisher step down. Every signature was valid, because the key set was the same.

Records can cross in six ways: a Welcome to a seeder, to a publisher's mirror or to a viewer, an Inventory, a Relay, and a late Notice or reply of the former publisher.
A viewer's EpochReport needs a Welcome first.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Compare the broadcast's timeline or ID | The next match, a full restart and a site that restarts during a split all begin a new one, and must be followed. |
| A random pool ID that successors adopt | It changes in the same cases. A viewer that accepts a new ID when its stream stalls turns to B in any outage of A's publisher. |
| An ID that publishers derive from their host | A seeder that starts before its publisher has none. If it accepts anyone, A adopts it and it bridges the pools later. If it accepts nobody, restoration needs a publisher. |
| Equal `--publisher` lists | Seeders of one pool may name the publisher by different addresses. |
| The member record signs a hash of the seeder's own list | Built. A seeder is compared only with its own earlier record, so lists may differ, and no new state must survive a restart. |

The tag has the lowest and the highest 16-bit hash of the addresses as typed, and two tags match if they share one. Adding or replacing a standby therefore keeps a
seeder in its pool. Two unrelated lists match with a probability of at most 1 in 16,384. A record grew from 103 to 107 bytes.

## What remains ambiguous

If all of a viewer's seeders are silent and a bootstrap address serves another publisher, that is either a second pool or the same one, moved. The viewer follows its list after 5 s,
as a new viewer would.

I later thought that a viewer could ban a tag that it had seen while its own pool still answered, since that proves two pools. It does not: an operator who gives the seeders another publisher one by one causes the same answers, and the viewer must
then follow. `KnownIssueViewerWhosePoolIsSilentJoinsTheOther` and `ViewerFollowsAPoolWhoseSeedersGetAnotherPublisherOneByOne` are the two histories. Their datagrams are not compared byte for byte, and the ban was not built.

## Tests

With a constant tag, the six `TwoPoolsTest` cases with two pools fail, and so does `NamedStreamTest.CatalogDoesNotFollowASeederIntoAnotherPool`.
