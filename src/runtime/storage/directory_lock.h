#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>
#include <thread>

#include "common/file_descriptor.h"
#include "common/time.h"

namespace braidcast {

// Excludes other processes until the result is closed, so that checking a file and replacing it are one step. Throws
// std::system_error, with EWOULDBLOCK after 2 s, since the holder may be paused.
inline FileDescriptor lock_directory(const std::filesystem::path& path) {
  constexpr Duration kRetryInterval = 5ms;
  FileDescriptor directory(check_system_call(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open"));
  for (Duration wait{}; flock(directory.get(), LOCK_EX | LOCK_NB) != 0; wait += kRetryInterval) {
    if (errno != EWOULDBLOCK || wait >= 2s) check_system_call(-1, "lock of the directory");
    std::this_thread::sleep_for(kRetryInterval);
  }
  return directory;
}

}  // namespace braidcast
