#include "media/outputs/reader_target.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "player_segments.h"

namespace braidcast {
namespace {

// Without privileges, a pipe of this size cannot be enlarged.
TEST(ReaderTargetTest, PipeThatItsReaderHasEnlargedNeedsRoomForAWholeSegment) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor reader(descriptors[0]);
  ReaderTarget target(FileDescriptor(descriptors[1]), false);
  ASSERT_EQ(fcntl(reader.get(), F_SETPIPE_SZ, 1 << 20), 1 << 20);
  Bytes media(400'000);
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(target.wait_until_writable(media.size(), 0s));
    ASSERT_EQ(target.write_segment(make_segment(media)), 0);
  }
  EXPECT_FALSE(target.wait_until_writable(media.size(), 0s));
  ASSERT_EQ(read(reader.get(), media.data(), media.size()), std::ssize(media));
  EXPECT_TRUE(target.wait_until_writable(media.size(), 0s));
}

// Only a write reports the error.
TEST(ReaderTargetTest, FullPipeIsWritableOnceItsReaderHasClosedIt) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  ReaderTarget target(FileDescriptor(descriptors[1]), false);
  const Bytes media(400'000);
  target.expedite_write();
  ASSERT_EQ(target.write_segment(make_segment(media)), 0);
  EXPECT_FALSE(target.wait_until_writable(media.size(), 0s));
  close(descriptors[0]);
  EXPECT_TRUE(target.wait_until_writable(media.size(), 0s));
}

}  // namespace
}  // namespace braidcast
