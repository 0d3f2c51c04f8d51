# A viewer exited on its expired token while a valid one was pending

Found by an independent test (`pending_renewal_loses_to_expired_token`): after an outage in which the old token expired, 2 to 4 of 8 viewers and the origin exited.

**Cause.** Refusals became final after 1.5 s, and the renewal's retries were seconds apart by then. The origin's pending list query kept the old token, and its viewers got the new one only after its lister.

**Fix.** No refusal is final during a renewal, and each refusal sends the renewal to that seeder at once. A renewal restarts a pending list. The origin gives the token to all its viewers together, and logs each one's failure.
A new token also changes the key of the Hellos' nonces, so that a late refusal of the old token does not count against it.

**Cost.** One more datagram for each refusal during a renewal.

**Test.** `StreamSwitchTest.RenewalDuringAnOutageOutlivesTheExpiryOfThePreviousToken`.
