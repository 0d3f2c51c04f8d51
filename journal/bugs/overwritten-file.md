# A file that was overwritten between two reads was spliced

Found by a tester of the fix for truncated files (`overwritten_file_exits_with_success`). `cp` of another file over the input gave viewers the start of
the old file and the rest of the new one, with no gap and exit status 0.

**Cause.** The fingerprint was compared only after a read had found the file shorter. A quick copy ends between two paced reads.

**Fix.** Each read also compares the file's change time, and the fingerprint if that has changed. A file that only grows keeps its fingerprint.

**Limit.** The fingerprint covers the first and the last MiB, so an edit between them in place still passes.

**Test.** `FileSourceTest.EndsIfTheFileGetsOtherContentBetweenTwoReads`.
