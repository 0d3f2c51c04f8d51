#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "common/bytes.h"

namespace braidcast {

inline Bytes read_file_bytes(const std::string& path) {
  Bytes bytes(std::filesystem::file_size(path));
  std::ifstream(path, std::ios::binary).read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  return bytes;
}

// Generates the sample streams on first use.
inline std::string get_sample_path(const std::string& name) {
  static const int kStatus = std::system("'" BRAIDCAST_SOURCE_DIRECTORY "/tests/support/prepare_samples.sh'");
  EXPECT_EQ(kStatus, 0);
  return BRAIDCAST_SOURCE_DIRECTORY "/.cache/samples/" + name;
}

// A path that is removed with its owner.
struct TemporaryPath {
  std::string name = "braidcast_media_" + std::to_string(getpid());
  std::string path = testing::TempDir() + name;

  ~TemporaryPath() {
    std::remove(path.c_str());
    std::remove((testing::TempDir() + '.' + name + ".position").c_str());
  }
};

}  // namespace braidcast
