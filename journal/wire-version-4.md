# Wire version 4

## Problem

Every release needed all servers stopped at once. An unknown byte discarded a message, optional lists were recognized by leftover bytes, and a seeder
parsed and encoded signed records again, so it could not forward a new field. No message named a stream.

## Where the stream goes

A server of version 3 reads the version at byte 9 of a Hello, and repeats bytes 1 to 8 in its Refusal.

| option | assessment |
| --- | --- |
| The stream at offset 12, after each message's old prefix | Short messages need filler. |
| At offset 1, with the nonce split around byte 9 | A Refusal repeats half of the nonce, which a stateless client cannot check without weakening its MAC. |
| **At offset 1, and a u32 refusal token in bytes 5 to 8** | The Hello is padded, so the token is free. |

The stream is part of `MessageKey`, `Signer` and `Verifier`, and no field of each message. A sender cannot forget it, and `verify_mac` checks it.

Against the real 0.3.0, each role of version 4 names both versions. So does the old publisher. Old seeders and viewers say only "another protocol version", because
they discard a Refusal with a further byte.

## Extensions

A list ends with a zero byte and has no total length, so an encoder writes it in one pass. A Status grew by 5 bytes.

A signed record keeps its extensions in a fixed array. Every other field has exactly one encoding, so encoding it again gives the signed bytes, and records need no
allocation. The capacity of that array is part of the format: an old node must be able to fit any valid record into its messages.

Lists were first limited by count, for the largest records. That left six directory changes per reply, and a slow publisher received 1,180 heartbeats a second where its
test allows 1,100. Lists are now cut by their actual size.

A member's extensions come from its own Heartbeat, and the publisher signs them unread. A seeder can therefore announce a host name before the publisher is upgraded.

Revocations and issuer certificates have no extensions, because users have stored them. A full relayed submission has 1,231 bytes, for which its ID shrank to 32 bits.

## The rolling upgrade

A proxy cannot stand in for a later release, because it would have to sign nested records again. `BRAIDCAST_TEST_EXTENSIONS` makes the real code fill every extension list instead.

| run | result |
| --- | --- |
| Simulated: eight seeders and both publishers replaced 4 s apart, 60 viewers of both releases, three seeds | no skip in over 2,500 segments each |
| Real processes: six seeders replaced, and a handover to an upgraded standby, with 52 viewers | no skip; both recordings match the published segments |

## Keys

A stream's content secret is one derivation beyond the scope secret of its name. Otherwise the key of the stream `league` would decrypt `league/match17`.
A seeder checks other seeders against the stream's secret and viewers against the pool's, so a stream key issues no token.

A viewer keeps the four latest certificates of its stream. With only the latest, one seeder that shows a key which is not in use yet would stop it.
It does not check their expiry, because its clock may be wrong.

Seeders do not enforce an issuer key's scopes. That would need the issuer's scopes in the claims too. Such a key can obtain ciphertext of other streams, and cannot decrypt it.
