# RLIMIT_MEMLOCK limited zero-copy sending, and the benchmark ran as root

Found by a review against the kernel's source. Linux counts each `MSG_ZEROCOPY` burst in flight as locked memory, unless the process has `CAP_IPC_LOCK`.

**Cause.** The packaged service had systemd's 8 MiB. A seeder took the refusal for a transient one, so each further burst cost three system calls and a copy.

**Effect.** In the benchmark, 8 MiB cost nothing: root took 1.004 times the CPU time of an ordinary user for native viewers, and 1.011 times for browsers. Its device holds few bursts, and a
network card under load may hold more. With 64 KiB, a native viewer cost 38% more. Each is one run on real processes.

**Fix.** The seeder's unit has `LimitMEMLOCK=infinity`. In the default mode, refusals count as copies, so a seeder splices once most bursts are refused. The benchmark's seeders are ordinary users.
The unit's setting was not measured, because the test machine does not allow a higher limit.

**Tests.** `SendBackendTest.AutomaticZeroCopySplicesAtTheLimitOfLockedMemory`, and `test_seeder_unit_binds_port_443_and_renews_a_private_tls_key` for the unit.

**The test once failed in CI**, beside other tests' seeders. It dropped all of its capabilities, so those seeders had used up its user's quota of pipe buffers (`fs.pipe-user-pages-soft`), and `splice` failed too.
With 195 MiB of other pipes open, it failed again. It now drops only `CAP_IPC_LOCK`, and passes there. Its assertions are the same.
