# A server reported a disk error while revocations kept arriving

Found by an independent test of the operator's tools. A new seeder logged EIO on a healthy disk. With 30 ms for each fsync and ten commands
a second, 58 of 150 `revoke` commands failed. Version 0.2.0 failed none.

**Cause.** A server reads its first write back. That happened in the thread's next pass, which had already taken newer revocations, and
their absence from the file counted as a failed read. Each retry had the same race.

**Fix.** The write and the read are in one pass, with the same revocations.

**Test.** `RevocationFileTest.ConfirmsWhileRevocationsArriveDuringEachFsync`.
