#include "runtime/logging/background_writer.h"

#include <fcntl.h>
#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(BackgroundWriterTest, DiscardsWholeRecordsInsteadOfBlockingOnAStalledReader) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const FileDescriptor reader(ends[0]);
  BackgroundWriter writer(FileDescriptor{ends[1]}, 100'000);
  std::string expected;
  for (int index = 0; index < 100'000; ++index) {
    const std::string record = "record " + std::to_string(index) + "\n";
    if (writer.queue_record(record)) expected += record;
  }
  EXPECT_LT(expected.size(), 300'000);
  EXPECT_FALSE(writer.wait_until_written(10ms));

  std::string actual(expected.size(), '\0');
  for (std::size_t offset = 0; offset < actual.size();)
    offset += read(reader.get(), &actual[offset], actual.size() - offset);
  EXPECT_TRUE(actual == expected);
  EXPECT_TRUE(writer.wait_until_written(10s));
}

TEST(BackgroundWriterTest, ReportsAFullDisk) {
  int reported_error = 0;
  BackgroundWriter writer(FileDescriptor(open("/dev/full", O_WRONLY)), 1000,
                          [&](int error) { reported_error = error; });
  writer.queue_record("record");
  EXPECT_FALSE(writer.wait_until_written(10s));
  EXPECT_EQ(reported_error, ENOSPC);
}

}  // namespace
}  // namespace braidcast
