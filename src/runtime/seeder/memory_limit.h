#pragma once

#include <filesystem>

#include "common/units.h"

namespace braidcast {

// The machine's memory, or the lowest limit of the process's control group and its ancestors. Tests replace `root`.
DataSize read_memory_limit(const std::filesystem::path& root = "/");

}  // namespace braidcast
