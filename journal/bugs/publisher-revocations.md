# A publisher kept revocations outside its node

Found by an independent test of the operator tools (`emulated_link_disables_publisher_revocations`,
`publisher_exceeds_cap_with_revocations`). With an emulated link it saved none, and otherwise it sent 1.25 times its
cap.

**Cause.** The exchange was a decorator around the publisher, and a host has only one.

**Fix.** `Publisher` owns the exchange, and sends through its paced output. The peak was then 9.85 Mbit in a second,
with a cap of 10.

**Test.** In `test_revoke_fails_unless_two_servers_have_saved_the_revocation`, the second server is a publisher with an
emulated link.
