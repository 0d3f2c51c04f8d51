# A forged records file could make `merge-reports` allocate any amount of memory

Found by the fuzz target `records`. A file with a valid checksum and a false element count asked for 732 TB, and a flag other than
0 or 1 was undefined behaviour. The checksum already refused accidental damage.

**Cause.** cereal trusts its input.

**Fix.** A count above the size of the input, or such a flag, is an error. The size in zstd's header is also bounded by what the
compressed bytes can expand to; no test shows that bound, because the error is the same without it.

**Test.** `LabMessagesTest`.
