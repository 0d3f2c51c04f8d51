#include "runtime/udp/append_buffer.h"

#include <fcntl.h>
#include <gtest/gtest.h>

namespace braidcast {
namespace {

bool is_resident(const std::uint8_t* page) {
  std::uint8_t state = 0;
  check_system_call(mincore(const_cast<std::uint8_t*>(page), 1, &state), "mincore");
  return (state & 1) != 0;
}

TEST(AppendBufferTest, KeepsOnlyThePagesThatItsLastContentsUsed) {
  AppendBuffer buffer(3 * kHugePageSize);
  const std::uint8_t* start = buffer.append_bytes(Bytes(2 * kHugePageSize, 1));
  buffer.replace_pages();
  EXPECT_TRUE(is_resident(start + kHugePageSize));
  buffer.append_bytes(Bytes(1000, 2));
  buffer.replace_pages();
  EXPECT_TRUE(is_resident(start));
  EXPECT_FALSE(is_resident(start + kHugePageSize));
}

TEST(AppendBufferTest, OverwritesNoByteThatTheKernelReferences) {
  constexpr std::size_t kSize = 2000;
  AppendBuffer buffer(2 * kHugePageSize);
  const std::uint8_t* start = buffer.append_bytes(Bytes(kHugePageSize + kSize, 1));
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  const iovec across_pages{const_cast<std::uint8_t*>(start) + kHugePageSize - kSize / 2, kSize};
  ASSERT_EQ(vmsplice(write_end.get(), &across_pages, 1, 0), kSize);

  buffer.replace_pages();
  buffer.append_bytes(Bytes(kHugePageSize - 1, 2));
  buffer.append_bytes(Bytes(kSize, 2));
  EXPECT_EQ(Bytes(start, start + kHugePageSize + kSize - 1), Bytes(kHugePageSize + kSize - 1, 2));
  Bytes spliced(kSize);
  ASSERT_EQ(read(read_end.get(), spliced.data(), kSize), kSize);
  EXPECT_EQ(spliced, Bytes(kSize, 1));
}

}  // namespace
}  // namespace braidcast
