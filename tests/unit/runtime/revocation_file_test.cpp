#include "runtime/revocation_file.h"

#include <gtest/gtest.h>

#include <fstream>

#include "../serve/gossip_pool.h"
#include "common/error.h"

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
    std::ofstream(directory_ / fmt::format("revocations-{}.txt", compute_key_fingerprint(key_)), mode) << text;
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

}  // namespace
}  // namespace braidcast
