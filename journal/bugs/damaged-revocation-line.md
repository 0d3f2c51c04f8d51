# A damaged revocation passed as an interrupted write

Found by an independent test of the revocation fixes (`damaged_revocation_passes_as_incomplete`). After one flipped bit
in a line's token count, servers only warned, and the token played.

**Cause.** Any line that was shorter than its count implied was taken to be incomplete.

**Fix.** Such a line is damaged if its certificate is invalid, if it verifies with the count that its length implies, or
if it lacks up to two digits and no ending makes it valid. A longer deletion still looks like an interrupted write.

**Test.** `RevocationFileTest.DistinguishesDamagedLinesFromInterruptedOnes`.
