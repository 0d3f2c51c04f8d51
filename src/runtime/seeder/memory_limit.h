#pragma once

#include <filesystem>

#include "seeder/stream_budget.h"

namespace braidcast {

// The machine's memory, or the lowest limit of the process's control group and its ancestors. Tests replace `root`.
DataSize read_memory_limit(const std::filesystem::path& root = "/");
// What the process needs beside its windows and its viewers, with `thread_count` serving threads.
MemoryOverhead estimate_memory_overhead(int thread_count, bool has_zero_copy);

}  // namespace braidcast
