#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>

#include "protocol/keys.h"

namespace braidcast {

// A unique hidden name beside another file. The destructor removes whatever still has that name.
class TemporaryFile {
 public:
  explicit TemporaryFile(const std::filesystem::path& sibling_path)
      : path_(sibling_path.parent_path() /
              fmt::format(".{}.{:.16}", sibling_path.filename().string(), format_hex(generate_secret()))) {}
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile() { unlink(path_.c_str()); }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace braidcast
