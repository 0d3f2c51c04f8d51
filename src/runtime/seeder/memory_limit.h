#pragma once

#include <filesystem>

#include "common/units.h"

namespace braidcast {

// The resident size of an idle seeder, and the parts that are being fetched.
inline constexpr DataSize kSeederProcessSize{20 << 20};

// The machine's memory, or the lowest limit of the process's control group and its ancestors. Tests replace `root`.
DataSize read_memory_limit(const std::filesystem::path& root = "/");
// The capacity of a generation of PartCopies with which the arenas of `thread_count` threads fit beside the largest
// windows, or 0 if none does.
std::size_t compute_generation_capacity(DataSize memory_size, int thread_count);

}  // namespace braidcast
