# Holding an issuer key to its scopes at a CDN

## Problem

An issuer's secret derives from the pool secret and the issuer ID alone, so a seeder accepts any scopes in a token of that issuer. Between seeders and viewers that gives only
ciphertext. A CDN serves plain media, so there the claim was the whole check.

## Options

Only the chosen one was built.

| option | assessment |
| --- | --- |
| Refuse a key file whose scopes differ from its certificate. | It stops `token`, but not ten lines of Python. |
| Derive the issuer secret from the scopes, and carry them in the claims. | Existing scoped keys already hold the secret of their ID, which for ID 0 is that of the key for all streams. They would keep the fault, and seeders of 0.4.0 would refuse the new tokens. |
| Tell seeders the scopes of each issuer ID. | Keys with different scopes share ID 0, the default. |
| **The credential proves a secret of the stream, and the origin checks that.** | Chosen. The content secrets were always bound to the scopes, in the keys of every release, and an origin has them. No message between servers changes. |

My first plan had one proof for each scope of the token. That fails at an origin whose token is narrower than the fan's, because a scope secret derives only downwards. So a credential also proves the
content secret of one stream: the one that the page requests, that of `--stream`, or the default stream.

I looked for room for the proofs in the existing text, so that an origin of 0.4.0 would accept a new credential. The only unused bits are the top of the expiry, and an old seeder would then
take the credential as never expiring. The other direction cannot work at all: a credential without proofs is exactly the forgery.

## Cost

- A credential grows by 18 to 146 hex digits. The origin derives a few secrets for each check, which I did not measure.
- The page must be upgraded before the origins, and printed credentials with them ([the bug](bugs/origin-upgrade-refused-credentials.md)). Tokens that the publisher key has issued need no proof, and their credentials are unchanged.
- A credential that was printed without `--stream` is refused by an origin whose token has narrower scopes than the fan's.
- Whoever has any token for a stream, even a revoked one, and an issuer key for another, can combine the two.
