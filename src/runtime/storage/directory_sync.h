#pragma once

#include <fcntl.h>

#include <filesystem>

#include "common/file_descriptor.h"

namespace braidcast {

// Makes the name of a new file durable, and those of any new directories above it. Throws std::system_error.
inline void sync_parent_directories(const std::filesystem::path& file_path) {
  for (std::filesystem::path path = absolute(file_path); path.has_relative_path();) {
    path = path.parent_path();
    // A directory that this process cannot read or sync is not one that it has created.
    const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    const int result = directory.is_open() ? fsync(directory.get()) : -1;
    if (result != 0 && errno != EACCES && errno != EINVAL && errno != EROFS)
      check_system_call(result, "fsync of a directory");
  }
}

}  // namespace braidcast
