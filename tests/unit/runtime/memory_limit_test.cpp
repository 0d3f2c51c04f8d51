#include "runtime/seeder/memory_limit.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "runtime/udp/zero_copy_arena.h"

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

TEST(MemoryLimitTest, ZeroCopyArenasTakeOnlyTheQuarterThatTheWindowsLeave) {
  for (std::int64_t memory_mib = 1; memory_mib < 20'000; memory_mib += 37) {
    for (const int thread_count : {1, 2, 8, 32}) {
      const DataSize memory_size{memory_mib << 20};
      const std::size_t capacity = compute_generation_capacity(memory_size, thread_count);
      if (capacity == 0) continue;
      EXPECT_EQ(capacity % kHugePageSize, 0);
      const DataSize arena_size{static_cast<std::int64_t>(2 * capacity + ZeroCopyArena::kFixedSize)};
      EXPECT_LE((kSeederProcessSize + arena_size * thread_count).bytes, memory_size.bytes / 4);
    }
  }
  EXPECT_EQ(compute_generation_capacity(DataSize{256 << 20}, 8), 0);
  EXPECT_EQ(compute_generation_capacity(DataSize{256 << 20}, 1), 18 << 20);
  EXPECT_EQ(compute_generation_capacity(DataSize{std::int64_t{4096} << 20}, 8), PartCopies::kGenerationCapacity);
}

}  // namespace
}  // namespace braidcast
