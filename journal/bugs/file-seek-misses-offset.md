# A restart on a damaged file published it again from its start

Found by an independent test (`file_with_damaged_packet_restarts_from_start`, `file_with_tables_only_at_start_cannot_restart`). With one wrong sync byte over 33 MB earlier, the publisher took its own file for another. With tables only at its start, each restart failed.

**Cause.** A commit's offset counts whole packets. The seek took it for a file offset wherever it found sync bytes, which discarded whole packets keep aligned. It also assumed that tables follow.

**Fix.** The seek compares the commit's digest and looks for a PAT, and otherwise reads from the start. Scanning every file up to the offset would be simpler, but would delay each restart by the time to read it.

**Cost.** A seek reads up to 10 MB more.

**Test.** `SeeksOnlyWhereItFindsTheExpectedBytesAndTables`.
