# The log kept a seeder's former address

`test_roles_follow_a_renumbered_network_and_outlast_sighup` failed now and then. It passed 15 of 15 runs alone, and failed 1 of 48 with four copies on two busy cores.

**Cause.** The test renumbers the publisher's machine and then the seeders'. In the failed run, a seeder registered at the publisher's new address
between those two steps, and logged its own old address. It then registered again and kept storing segments, but a registration was logged only
after a reported silence. So the last line of its log named an address that it no longer had, and the test waited for the right one.

**Fix.** A seeder also logs a registration whenever the publisher lists it at another address.

**Test.** The same test now also expects that line after the first renumbering, where only the seeders move. 0.4.0 never logs it there.
