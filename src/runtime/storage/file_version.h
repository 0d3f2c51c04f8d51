#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "common/time.h"

namespace braidcast {

// Changes whenever the content does. The default stands for a missing file.
struct FileVersion {
  std::uint64_t inode = 0;
  std::int64_t size = 0;
  std::chrono::nanoseconds change_time{};

  bool operator==(const FileVersion&) const = default;
};

inline FileVersion read_file_version(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return {};
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec * 1s + std::chrono::nanoseconds{status.st_ctim.tv_nsec}};
}

}  // namespace braidcast
