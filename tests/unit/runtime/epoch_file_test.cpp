#include "runtime/storage/epoch_file.h"

#include <gtest/gtest.h>

#include <fstream>

#include "runtime/storage/directory_lock.h"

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

TEST(EpochFileTest, RetriesAFailedSave) {
  const std::filesystem::path directory = testing::TempDir() + "epoch_file_test_" + std::to_string(getpid());
  std::ofstream(directory) << "a file in place of the directory";
  {
    EpochFile file(directory, {1});
    file.save_epoch(7);
    std::this_thread::sleep_for(200ms);
    remove(directory);
    for (int attempt = 0; attempt < 600 && file.load_epoch() == 0; ++attempt) std::this_thread::sleep_for(100ms);
    EXPECT_EQ(file.load_epoch(), 7);
  }
  remove_all(directory);
}

TEST(EpochFileTest, ComparesWithTheEpochThatAnotherProcessIsSaving) {
  const std::filesystem::path directory = testing::TempDir() + "epoch_file_test_" + std::to_string(getpid());
  EpochFile(directory, {1}).save_epoch(7);
  const std::filesystem::path path = std::filesystem::directory_iterator(directory)->path();
  {
    EpochFile file(directory, {1});
    const FileDescriptor lock = lock_directory(directory);
    file.save_epoch(8);
    std::this_thread::sleep_for(200ms);
    EXPECT_EQ(file.load_epoch(), 7);
    std::ofstream(path) << 9;
  }
  EXPECT_EQ(EpochFile(directory, {1}).load_epoch(), 9);
  remove_all(directory);
}

}  // namespace
}  // namespace braidcast
