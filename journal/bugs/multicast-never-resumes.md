# A multicast input never resumed after its interface was created again

Found by an independent test of the inputs (`multicast_interface_recreated`).

**Cause.** The membership ends with the interface, and the socket is not told.

**Fix.** After each second without a datagram, the input joins on a new socket and then closes the old one. Joining again
on the same socket was rejected, because it would collect a stale membership for each former interface.

**Test.** `test_multicast_resumes_after_its_interface_is_created_again`.
