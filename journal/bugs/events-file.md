# `--events` damaged files and blocked roles

Found by independent tests of the operator tools and the outputs (`events_file_is_corrupted`,
`events_on_standard_output_corrupt_media`, `failed_event_write_damages_the_next_run`,
`unopened_fifo_blocks_the_viewer`). Events replaced other JSON files, went into the media, or joined a torn line. A size
limit killed the role, and a FIFO without a reader blocked it.

**Cause.** Any file that began with `{` or with 256 zeros passed for an event log. `std::filesystem::equivalent` does
not compare pipes. A failed write stayed in the file, SIGXFSZ had its default action, and `open` ran on the main thread.

**Fix.** Each format has a pattern for its first keys. Outputs are compared by device and inode. A failed write is cut
back to the last line, and a line that a crash has torn is ended first. The writer's thread waits for a FIFO's reader.

**Test.** tests/e2e/test_operator_files.py.
