# One fan's token took a whole pool

Found by an independent test (`one_token_takes_all_capacity_and_sheds_viewers`). Two connections to each seeder held 96% of the pool, and 30 viewers played 60 of 750 segments.

**Cause.** A token with up to four connections never yielded, whatever its rate, and a claimed age shed other tokens' viewers without limit.

**Fix.** Grants count as [shares](../token-shares.md), and an age takes one share. The viewers now played all 750 segments. The token can still hold free capacity until somebody needs it.

**Cost.** A household that takes over three times the stream's rate from one full seeder yields to new viewers.

**Test.** `TokenShareTest` and `UdpFloodTest`.
