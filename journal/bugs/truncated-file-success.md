# A truncated file ended the stream with status 0

Found by an independent test (`truncated_file_exits_with_success`). A `cp` over the input ended the stream after a fifth of the file.

**Cause.** Any empty read was the end.

**Fix.** A file that is shorter than at the start gets 10 s to return with the same fingerprint. Otherwise the stream ends, and the status is 4. My first fix failed at once with status 1, which left the viewers waiting, and made the packaged service publish a shortened file again.

**Cost.** One `fstat` for each 64 kB. A rewrite that ends between two reads is not noticed.

**Test.** `ContinuesAfterATruncationOnlyIfTheFileGetsItsContentBack`.
