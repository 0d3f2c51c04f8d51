#include "runtime/storage/epoch_file.h"

#include <gtest/gtest.h>

#include <fstream>

namespace braidcast {
namespace {

TEST(EpochFileTest, KeepsTheHighestEpochOfEachKeyAndReplacesADamagedFile) {
  const std::filesystem::path directory = testing::TempDir() + "epoch_file_test_" + std::to_string(getpid());
  for (const SegmentNumber epoch : {7, 9, 8}) EpochFile(directory, {1}).save_epoch(epoch);
  EXPECT_EQ(EpochFile(directory, {1}).load_epoch(), 9);
  EXPECT_EQ(EpochFile(directory, {2}).load_epoch(), 0);

  const std::filesystem::path path = std::filesystem::directory_iterator(directory)->path();
  std::ofstream(path) << "\uFEFF12 \r\n";
  EXPECT_EQ(EpochFile(directory, {1}).load_epoch(), 12);
  std::ofstream(path) << "18446744073709551615";
  EpochFile(directory, {1}).save_epoch(3);
  EXPECT_EQ(EpochFile(directory, {1}).load_epoch(), 3);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace braidcast
