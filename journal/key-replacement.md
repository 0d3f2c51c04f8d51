# Replacing keys during a match

A leaked issuer key needed a new key set, which ends every session. A later stream key made seeders drop the stream's window, and cost viewers a gap.
The rejected options below were not built.

## Issuer keys

A seeder must know which secret derives a token's credential.

| where the key's ID goes | assessment |
| --- | --- |
| An extension of the Hello and the Request, as reserved | Claims also travel in rebindings, CDN credentials and access queries. Each would need it, and tokens a new format. |
| Bits of the token ID | Earlier IDs are random, so a seeder would have to try two secrets. |
| **The top 16 bits of the expiry** | They are 0 in every issued token so far, so all those have ID 0, and every message that carries claims has the ID. |

A withdrawal is a revocation under a reserved ID, so it uses the existing gossip, storage and confirmations. The hard part is that a leaked key can itself revoke,
and revocations are a set without times.

| option | assessment |
| --- | --- |
| Ignore a withdrawn key's revocations | Refunded tickets and withdrawn stream keys would return. |
| A key revokes only tokens of its own or a lower ID | Certificates are public, so the leaked key could still revoke every running stream. |
| **Refuse its submissions, and keep what servers have accepted** | Chosen. Issuers had the MAC key of the gossip, with which they could bypass that check, so servers now have their own. |

A full log still takes a withdrawal. The publisher key acts under another reserved ID; with ID 0, it would have withdrawn itself.

## Stream keys

| option | assessment |
| --- | --- |
| Keep the signer, and replace only the right to a lease | The old key could still sign epochs and media, so nothing would be withdrawn. |
| A new signer and a new stream secret | Every control message and connection of a replica would need two keys while seeders change at different times. |
| **A new signer with the old stream secret** | The new publisher is an ordinary standby, and the tested takeover does the rest. The old key can still act as a seeder of that stream. |

The new certificate contains the old public key, so one Welcome gives a joining viewer both. The old publisher learns the new certificate from its lease replies; otherwise
it could not verify its successor's epoch, and would compete with it. Seeders accept a revoked key's signatures for one more window, or honest peers would look corrupt.

Two mistakes were found by reading, before any run. The new signer was first derived from the old signer's seed, which the leaked key contains. And viewers were assumed
to learn certificates from routine probes, but in a pool without spare seeders they send none. They now ask a sender after 12 s without a Welcome.

A test that revokes the key of the active publisher found a third: seeders kept any publisher that still responded, whether or not the catalog listed it, so the revoked one did not stop.
