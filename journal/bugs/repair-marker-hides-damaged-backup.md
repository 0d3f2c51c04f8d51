# A running server marked a damaged backup as repaired

Found by an independent test of the operator's tools (`repair_marker_hides_damaged_backup`). After its restart, it
lacked 384 of 2,001 revoked tokens.

**Cause.** It marked any zeros as repaired once the file had all revocations that it knew itself.

**Fix.** It marks nothing in a file that has revocations which it does not know. Zeros that replace every such line
cannot be told from its own failed write.

**Test.** `RevocationFileTest.MarksNoRepairOfAFileWithUnknownRevocations`.
