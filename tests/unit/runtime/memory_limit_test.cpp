#include "runtime/seeder/memory_limit.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace braidcast {
namespace {

TEST(MemoryLimitTest, TakesTheLowestLimitOfTheControlGroupAndItsAncestors) {
  const std::filesystem::path root = testing::TempDir() + "memory_limit_" + std::to_string(getpid());
  const auto write_file = [&](const std::string& path, const std::string& text) {
    create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  };
  write_file("proc/self/cgroup", "4:memory:/container\n0::/slice/service\n");
  write_file("sys/fs/cgroup/slice/service/memory.max", "max\n");
  EXPECT_EQ(read_memory_limit(root).bytes, sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  write_file("sys/fs/cgroup/slice/memory.max", "3000\n");
  EXPECT_EQ(read_memory_limit(root).bytes, 3000);
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "2000\n");
  EXPECT_EQ(read_memory_limit(root).bytes, 2000);
  remove_all(root);
}

}  // namespace
}  // namespace braidcast
