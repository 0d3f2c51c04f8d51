# The stalled player's test measured the allocator

`test_stalled_player_costs_reported_skips_and_no_memory` failed now and then: 5 of 15 runs beside compilers, each with a growth of 2,236 to 2,640 KiB
against a limit of 2,000.

**Cause.** There is no leak. Over 61 skipped segments, 30 MB of media, the resident size of eight viewers moved between 736 and 2,684 KiB above its
first value, up and down in steps of one or two segments. After the first free of a large buffer, glibc raises its mmap threshold, so later segment
buffers come from the heap, and a freed one stays resident while anything lies above it.

**Fix.** The test fixes that threshold at its default, so that the resident size follows the live bytes. Eight viewers then moved between 44 and 836
KiB over the same time, and the test passed 15 of 15 runs. The limit, the workload and the timing are unchanged, and eight retained segments still add 4,000 kB.
