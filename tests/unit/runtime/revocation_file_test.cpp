#include "runtime/revocation/revocation_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "../serve/gossip_pool.h"
#include "common/error.h"
#include "runtime/revocation/revocation_checkpoint.h"

namespace {
std::atomic<bool> fails_next_fsync = false;
std::function<void()> handle_fsync;
}  // namespace

// Replaces the C library's in this executable.
extern "C" int fsync(int fd) {
  if (handle_fsync) handle_fsync();
  if (!fails_next_fsync.exchange(false)) return static_cast<int>(syscall(SYS_fsync, fd));
  errno = EIO;
  return -1;
}

namespace braidcast {
namespace {

class RevocationFileTest : public testing::Test {
 protected:
  ~RevocationFileTest() override { std::filesystem::remove_all(directory_); }

  static std::string format_line(std::uint64_t token_id) {
    return format_hex(encode_revocation(make_revocation(token_id)));
  }

  static void save_token(RevocationFile& file, std::uint64_t token_id) {
    file.save_revocation(std::make_shared<Revocation>(make_revocation(token_id)));
    wait_for_sync(file);
  }
  static void wait_for_sync(RevocationFile& file) {
    for (const std::uint64_t number = file.request_sync(); file.get_finished_sync() < number;)
      std::this_thread::sleep_for(1ms);
  }

  void write_file(const std::string& text, std::ios::openmode mode = std::ios::trunc) const {
    create_directories(directory_);
    std::ofstream(path_, mode) << text;
  }

  [[nodiscard]] std::vector<std::uint64_t> load_token_ids() const {
    std::vector<std::uint64_t> token_ids;
    for (const auto& revocation : RevocationFile(directory_, key_).load_revocations())
      token_ids.push_back(revocation->token_ids.front());
    std::ranges::sort(token_ids);
    return token_ids;
  }

  std::filesystem::path directory_ = testing::TempDir() + "revocations-" + format_hex(generate_secret());
  PublicKey key_ = derive_seeder_key(kGossipKey).publisher_public_key;
  std::filesystem::path path_ = directory_ / fmt::format("revocations-{}.txt", compute_key_fingerprint(key_));
  std::vector<std::uint64_t> expected_ids_{1, 2, 3};
};

TEST_F(RevocationFileTest, KeepsWhatTwoProcessesSaveAroundIncompleteLines) {
  EXPECT_TRUE(load_token_ids().empty());
  RevocationFile first(directory_, key_);
  RevocationFile second(directory_, key_);
  save_token(first, 1);
  write_file(format_line(9).substr(0, format_line(9).size() - 1), std::ios::app);
  save_token(second, 2);
  write_file("012" + std::string(9, '\0'), std::ios::app);
  save_token(first, 3);
  EXPECT_EQ(load_token_ids(), expected_ids_);
}

TEST_F(RevocationFileTest, MergesARestoredBackupBeforeItConfirmsAndAtItsExit) {
  const std::string backup = format_line(1) + '\n' + format_line(3) + '\n';
  {
    RevocationFile file(directory_, key_);
    save_token(file, 1);
    save_token(file, 2);
    write_file(backup);
    wait_for_sync(file);
    EXPECT_EQ(load_token_ids(), expected_ids_);
    write_file(backup);
  }
  EXPECT_EQ(load_token_ids(), expected_ids_);
}

TEST_F(RevocationFileTest, ReadsAnyLineEndsAndAByteOrderMark) {
  write_file("\xEF\xBB\xBF" + format_line(1) + "\r" + format_line(2) + " \r\n" + format_line(3));
  EXPECT_EQ(load_token_ids(), expected_ids_);
}

TEST_F(RevocationFileTest, RefusesAFileThatItCannotReadWhole) {
  Revocation forged = make_revocation(1);
  forged.token_ids = {4};
  std::string utf16_line = "\xFF\xFE";
  for (const char character : format_line(1)) utf16_line += {character, '\0'};
  for (const std::string& line : {format_hex(encode_revocation(forged)), utf16_line, std::string("01z")}) {
    write_file(line + '\n' + format_line(2) + '\n');
    EXPECT_THROW(std::ignore = load_token_ids(), UserError);
  }
}

TEST_F(RevocationFileTest, LoadsWholeRevocationsOnceAndInOrder) {
  const std::vector expected{make_revocation(500, 3), make_revocation(1, Revocation::kMaxTokenCount)};
  for (const std::size_t count : {1, 2}) {
    RevocationFile file(directory_, key_);
    for (const Revocation& revocation : std::span(expected).first(count))
      file.save_revocation(std::make_shared<Revocation>(revocation));
  }
  write_file(format_hex(encode_revocation(expected[0])), std::ios::app);
  EXPECT_THAT(RevocationFile(directory_, key_).load_revocations(),
              testing::ElementsAre(testing::Pointee(expected[0]), testing::Pointee(expected[1])));
}

TEST_F(RevocationFileTest, WritesAgainAfterAFailedFsync) {
  {
    RevocationFile file(directory_, key_);
    fails_next_fsync = true;
    save_token(file, 1);
  }
  EXPECT_FALSE(fails_next_fsync);
  write_file(std::string(format_line(1).size() + 2, '\0'), std::ios::in);  // The first write, after a reboot.
  EXPECT_THAT(load_token_ids(), testing::ElementsAre(1));
}

TEST_F(RevocationFileTest, ConfirmsWhileRevocationsArriveDuringEachFsync) {
  constexpr int kMaxTokenCount = 100;
  int token_count = 1;
  {
    RevocationFile file(directory_, key_);
    handle_fsync = [&] {
      if (file.get_finished_sync() == 0 && token_count < kMaxTokenCount)
        file.save_revocation(std::make_shared<Revocation>(make_revocation(++token_count)));
    };
    save_token(file, 1);
  }
  handle_fsync = nullptr;
  EXPECT_LT(token_count, kMaxTokenCount);
  EXPECT_EQ(load_token_ids().size(), token_count);
}

TEST_F(RevocationFileTest, AcceptsZerosWithinALineOnlyAfterARepair) {
  write_file(format_line(1).replace(100, 50, 50, '\0') + '\n');
  EXPECT_THROW(std::ignore = load_token_ids(), UserError);
  RevocationFile file(directory_, key_);
  save_token(file, 1);
  EXPECT_THAT(load_token_ids(), testing::ElementsAre(1));
}

TEST_F(RevocationFileTest, RefusesZerosBetweenDuplicatedLines) {
  std::string text;
  for (const int token_id : {1, 2, 3, 1, 3}) text += format_line(token_id) + '\n';
  for (const std::size_t suffix_size : {0, 1, 100}) {
    const std::size_t zero_count = 3 * format_line(1).size() + 2 - 250 - suffix_size;
    write_file(std::string(text).replace(250, zero_count, zero_count, '\0'));
    EXPECT_THROW(std::ignore = load_token_ids(), UserError) << "suffix_size " << suffix_size;
  }
}

TEST_F(RevocationFileTest, AppendsAfterAZeroedBlockAtTheEndOfTheFile) {
  write_file(format_line(1) + '\n' + std::string(4096, '\0'));
  RevocationFile file(directory_, key_);
  EXPECT_EQ(file.load_revocations().size(), 1);
  wait_for_sync(file);
  save_token(file, 2);
  EXPECT_THAT(load_token_ids(), testing::ElementsAre(1, 2));
}

TEST_F(RevocationFileTest, DistinguishesDamagedLinesFromInterruptedOnes) {
  const std::string line = format_line(1);
  for (std::size_t index = 0; index + 4 < line.size(); index += index / 8 == 24 ? 1 : 8) {  // The count is at 192.
    write_file(line.substr(0, index));
    EXPECT_TRUE(load_token_ids().empty());
    for (const char* replacement : {"", line[index] == '3' ? "1" : "3"}) {
      write_file(std::string(line).replace(index, 1, replacement) + '\n');
      EXPECT_THROW(std::ignore = load_token_ids(), UserError) << "digit " << index << " is \"" << replacement << '"';
    }
  }
}

// A slow copy has overwritten the beginning of what a running server appended to the truncated file.
TEST_F(RevocationFileTest, AcceptsTheEndOfALineOnlyIfTheFileHasAllOfIt) {
  const std::string text = format_line(1) + '\n' + format_line(2).substr(5) + '\n' + format_line(3) + '\n';
  write_file(text);
  EXPECT_THROW(std::ignore = load_token_ids(), UserError);
  write_file(text + format_line(2));
  EXPECT_EQ(load_token_ids(), expected_ids_);
}

TEST_F(RevocationFileTest, MarksNoRepairOfAFileWithUnknownRevocations) {
  RevocationFile file(directory_, key_);
  save_token(file, 1);
  write_file(format_line(2) + '\n' + std::string(4096, '\0') + '\n' + format_line(3) + '\n');
  wait_for_sync(file);
  EXPECT_THROW(std::ignore = load_token_ids(), UserError);
}

class SavedRevocationFileTest : public RevocationFileTest {
 protected:
  SavedRevocationFileTest() {
    write_file(text_);
    EXPECT_EQ(load_token_ids(), expected_ids_);
  }

  std::string text_ = format_line(1) + '\n' + format_line(2) + '\n' + format_line(3) + '\n';
};

TEST_F(SavedRevocationFileTest, RefusesTheFileWithAZeroedEnd) {
  for (const std::size_t count : {2UL, format_line(3).size() + 1, format_line(3).size() + 2, 600UL, text_.size()}) {
    write_file(text_.substr(0, text_.size() - count) + std::string(count, '\0'));
    EXPECT_THROW(std::ignore = load_token_ids(), UserError) << count << " zeros";
  }
}

TEST_F(SavedRevocationFileTest, RefusesTheFileWithZerosAtTheEndOfAnEarlierLine) {
  write_file(text_.replace(format_line(1).size() - 20, 20, 20, '\0'));
  EXPECT_THROW(std::ignore = load_token_ids(), UserError);
}

TEST_F(SavedRevocationFileTest, RefusesTheTruncatedFile) {
  for (const std::size_t size : {1UL, 500UL, text_.size() - 2}) {
    write_file(text_.substr(0, size));
    EXPECT_THROW(std::ignore = load_token_ids(), UserError) << size << " bytes";
  }
}

TEST_F(SavedRevocationFileTest, RefusesATruncatedFileThatWasAppendedTo) {
  write_file(text_.substr(0, 500) + '\n' + format_line(4) + '\n');
  EXPECT_THROW(std::ignore = load_token_ids(), UserError);
}

TEST_F(SavedRevocationFileTest, AcceptsAnEarlierCopyThatEndsWithAnInterruptedWrite) {
  const std::string backup = text_ + format_line(4).substr(0, 150);
  write_file(backup + '\n' + format_line(4));
  EXPECT_EQ(load_token_ids().size(), 4);
  write_file(backup);
  EXPECT_EQ(load_token_ids(), expected_ids_);
}

TEST_F(SavedRevocationFileTest, AppendsToARestoredCopyThatEndsWithZeros) {
  write_file(text_ + std::string(804, '\0'));
  RevocationFile file(directory_, key_);
  save_token(file, 4);
  EXPECT_EQ(load_token_ids().size(), 4);
}

TEST_F(SavedRevocationFileTest, RefusesATruncatedBackupThatAServerOnceCompleted) {
  {
    RevocationFile file(directory_, key_);
    EXPECT_EQ(file.load_revocations().size(), 3);
    write_file(text_.substr(0, 500));
    wait_for_sync(file);
  }
  copy_file(path_, directory_ / "completed");
  write_file(format_line(4), std::ios::app);
  EXPECT_EQ(load_token_ids().size(), 4);
  write_file(text_.substr(0, 500));
  EXPECT_THROW(std::ignore = load_token_ids(), UserError);
  rename(directory_ / "completed", path_);
  EXPECT_EQ(load_token_ids(), expected_ids_);
}

TEST_F(SavedRevocationFileTest, RefusesATruncatedBackupThatAServerCompletedInPart) {
  write_file(format_line(1).substr(0, 250));
  RevocationFile file(directory_, key_);
  save_token(file, 1);
  EXPECT_THROW(std::ignore = load_token_ids(), UserError);
}

TEST_F(SavedRevocationFileTest, AcceptsABackupWithARewrittenLineAtItsSecondRestoration) {
  const std::string truncated_backup = format_line(1) + '\n' + format_line(2).substr(0, 250);
  const std::string backup = truncated_backup + '\n' + format_line(2) + '\n';
  {
    RevocationFile file(directory_, key_);
    EXPECT_EQ(file.load_revocations().size(), 3);
    wait_for_sync(file);
    std::ofstream(directory_ / "backup") << backup;
    rename(directory_ / "backup", path_);
    wait_for_sync(file);
  }
  write_file(truncated_backup);
  EXPECT_THROW(std::ignore = load_token_ids(), UserError);
  write_file(backup);
  EXPECT_THAT(load_token_ids(), testing::ElementsAre(1, 2));
}

TEST_F(SavedRevocationFileTest, AcceptsTheFileOfAnotherServerWithAnInterruptedWriteOfAnySize) {
  const std::filesystem::path source_path = directory_ / "source" / path_.filename();
  for (const std::size_t size : {1, 64, 150, 194, 250}) {
    SCOPED_TRACE(size);
    remove_all(source_path.parent_path());
    create_directory(source_path.parent_path());
    const std::string truncated_backup = format_line(1) + '\n' + format_line(3).substr(0, size);
    std::ofstream(source_path) << truncated_backup;
    {
      RevocationFile source(source_path.parent_path(), key_);
      EXPECT_EQ(source.load_revocations().size(), 1);
      save_token(source, 2);
    }
    for (int restoration_index = 0; restoration_index < 2; ++restoration_index) {
      write_file(text_);
      EXPECT_EQ(load_token_ids(), expected_ids_);
      write_file(truncated_backup);
      EXPECT_THROW(std::ignore = load_token_ids(), UserError);
      copy_file(source_path, path_, std::filesystem::copy_options::overwrite_existing);
      EXPECT_THAT(load_token_ids(), testing::ElementsAre(1, 2));
    }
  }
}

TEST_F(SavedRevocationFileTest, AcceptsTheFileOfAnotherServerThatWasIdleAfterItsInterruptedWrite) {
  const std::filesystem::path source_path = directory_ / "source" / path_.filename();
  create_directory(source_path.parent_path());
  std::ofstream(source_path) << format_line(1) + '\n' + format_line(3).substr(0, 100);
  {
    RevocationFile source(source_path.parent_path(), key_);
    EXPECT_EQ(source.load_revocations().size(), 1);
    wait_for_sync(source);
    save_token(source, 2);
  }
  copy_file(source_path, path_, std::filesystem::copy_options::overwrite_existing);
  EXPECT_THAT(load_token_ids(), testing::ElementsAre(1, 2));
}

// The marker would make a server accept the file before the writer has updated the checkpoint.
TEST_F(SavedRevocationFileTest, MarksNoRepairOfATruncatedFileWhoseRevocationsItLacks) {
  // The first has no whole line, so only the checkpoint shows the cut. The second is copied before its checkpoint.
  for (const auto& [size, count_while_running] : {std::pair{100, 3}, std::pair{500, 0}}) {
    SCOPED_TRACE(size);
    write_file(text_.substr(0, size));
    std::ofstream(get_checkpoint_path(path_)) << count_while_running << '\n';
    {
      RevocationFile file(directory_, key_);
      save_token(file, 4);
    }
    std::ofstream(get_checkpoint_path(path_)) << "3\n";
    EXPECT_THROW(std::ignore = load_token_ids(), UserError);
  }
}

// A copy of the state directory to a full volume leaves both.
TEST_F(RevocationFileTest, RefusesATruncatedFileWithAnEmptyCheckpoint) {
  {
    RevocationFile file(directory_, key_);
    for (const std::uint64_t token_id : expected_ids_) save_token(file, token_id);
  }
  resize_file(path_, file_size(path_) - 100);
  resize_file(get_checkpoint_path(path_), 0);
  for (const std::size_t zero_count : {0, 6}) {
    resize_file(get_checkpoint_path(path_), zero_count);
    EXPECT_THROW(std::ignore = load_token_ids(), UserError) << zero_count << " zeros";
  }
  std::ofstream(get_checkpoint_path(path_)) << "0\n";  // The override that the error names.
  EXPECT_THAT(load_token_ids(), testing::ElementsAre(1, 2));
}

TEST_F(RevocationFileTest, RefusesATruncatedFileWithoutItsCheckpoint) {
  {
    RevocationFile file(directory_, key_);
    for (const std::uint64_t token_id : expected_ids_) save_token(file, token_id);
  }
  remove(get_checkpoint_path(path_));
  EXPECT_EQ(load_token_ids(), expected_ids_);
  remove(get_checkpoint_path(path_));
  const std::size_t line_offset = file_size(path_) - format_line(3).size() - 1;
  for (const std::size_t digit_count : {300, 64, 1}) {
    resize_file(path_, line_offset + digit_count);
    EXPECT_THROW(std::ignore = load_token_ids(), UserError) << digit_count << " digits";
  }
  create_checkpoint(path_);
  EXPECT_THAT(load_token_ids(), testing::ElementsAre(1, 2));
}

// Expected failure: version 0.2.0 leaves the same bytes after an interrupted write, and its files must open.
TEST_F(RevocationFileTest, KnownIssueTruncatedFileWithoutACheckpointPassesAsComplete) {
  write_file(format_line(1) + '\n' + format_line(2).substr(0, 200));
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(std::ignore = load_token_ids(), UserError), "throws nothing");
}

// Expected failure: these are also the bytes of an interrupted write.
TEST_F(SavedRevocationFileTest, KnownIssueTruncationBeyondAnOlderCheckpointPassesAsComplete) {
  write_file((text_ + format_line(4) + '\n').substr(0, text_.size() + 200));
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(std::ignore = load_token_ids(), UserError), "throws nothing");
}

TEST_F(SavedRevocationFileTest, AcceptsALaterInterruptedWrite) {
  for (const std::string& ending :
       {format_line(4).substr(0, 200), std::string(4096, '\0'), std::string(804, '\0') + "\n0123"}) {
    write_file(text_ + ending);
    EXPECT_EQ(load_token_ids(), expected_ids_);
  }
}

TEST_F(SavedRevocationFileTest, AcceptsAnEarlierCopyAndThenAnInterruptedWrite) {
  write_file(format_line(1).substr(0, 200) + '\n' + format_line(1) + '\n');
  EXPECT_THAT(load_token_ids(), testing::ElementsAre(1));
  write_file(format_line(2).substr(0, 200), std::ios::app);
  EXPECT_THAT(load_token_ids(), testing::ElementsAre(1));
}

}  // namespace
}  // namespace braidcast
