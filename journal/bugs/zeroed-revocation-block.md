# A zeroed block of a revocation file passed as a failed write

Found by an independent test of the revocation fixes (`zeroed_block_drops_confirmed_revocations`). Servers started
without confirmed revocations, and a revoked token played.

**Cause.** Zeros were accepted if the text after them ended some whole line. Shared files repeat lines routinely, and
no surrounding text shows what the zeros have replaced.

**Fix.** A server that reads zeros back appends the missing lines, and then the hash of the zeroed line as a repair
marker. A start refuses zeros without a marker, except at the end of the file, or under 512 at the end of a line.

**Cost.** If a write fails and no server reads its zeros before a reboot, the file is refused although it may be complete.

**Test.** `RevocationFileTest.RefusesZerosBetweenDuplicatedLines`.
