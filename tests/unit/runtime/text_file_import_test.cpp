#include "revocation_directory.h"

namespace braidcast {
namespace {

using testing::ElementsAre;

class TextFileImportTest : public RevocationDirectoryTest {
 protected:
  static std::string format_line(std::uint64_t token_id) {
    return format_hex(encode_revocation(make_revocation(token_id)));
  }
  static std::string format_marker(const std::string& line) { return format_hex(compute_sha256(view_bytes(line))); }

  // Returns the token IDs that a server knows after an upgrade from these files, or nothing if it refuses them.
  std::optional<std::vector<std::uint64_t>> import_text(const std::string& text,
                                                        const std::optional<std::string>& checkpoint = {}) {
    remove_all(directory_);
    write_file(get_path("txt"), text);
    if (checkpoint) write_file(get_path("checkpoint", "."), *checkpoint);
    try {
      return load_token_ids();
    } catch (const UserError&) {
      return std::nullopt;
    }
  }

  std::string text_ = format_line(1) + '\n' + format_line(2) + '\n' + format_line(3) + '\n';
  std::vector<std::uint64_t> expected_ids_{1, 2, 3};
};

// The released executables wrote these directories, two of them under a file size limit. Never regenerate them.
TEST_F(TextFileImportTest, CopiesTheFilesOfEarlierReleasesAndLeavesThemUnchanged) {
  const std::filesystem::path fixtures = BRAIDCAST_SOURCE_DIRECTORY "/tests/fixtures";
  const ViewerToken token = parse_viewer_token(read_file(fixtures / "keys_v1/viewer.token"));
  key_ = token.publisher_public_key;
  for (const std::string name : {"0.2.0", "0.2.0_interrupted", "0.3.0", "0.3.0_repaired"}) {
    SCOPED_TRACE(name);
    std::vector<std::uint64_t> expected_ids{1, 2, 3, 4, token.credential.claims.token_id};
    if (name == "0.2.0_interrupted") expected_ids.resize(3);
    remove_all(directory_);
    copy(fixtures / "revocations" / name, directory_);
    const std::string text = read_file(get_path("txt"));
    EXPECT_EQ(load_token_ids(), expected_ids);
    EXPECT_EQ(load_token_ids(), expected_ids);
    EXPECT_EQ(read_file(get_path("txt")), text);
    remove(get_path("txt"));
    EXPECT_EQ(load_token_ids(), expected_ids);
  }
}

TEST_F(TextFileImportTest, MergesAnOldBackupThatIsRestoredAfterTheUpgrade) {
  ASSERT_EQ(import_text(text_), expected_ids_);
  write_file(get_path("txt"), format_line(4));
  EXPECT_THAT(load_token_ids(), ElementsAre(1, 2, 3, 4));
}

TEST_F(TextFileImportTest, ReadsAnyLineEndsAndAByteOrderMark) {
  EXPECT_EQ(import_text("\xEF\xBB\xBF" + format_line(1) + "\r" + format_line(2) + " \r\n" + format_line(3)),
            expected_ids_);
}

TEST_F(TextFileImportTest, RefusesAFileThatItCannotReadWhole) {
  Revocation forged = make_revocation(1);
  forged.token_ids = {4};
  std::string utf16_line = "\xFF\xFE";
  for (const char character : format_line(1)) utf16_line += {character, '\0'};
  for (const std::string& line : {format_hex(encode_revocation(forged)), utf16_line, std::string("01z")})
    EXPECT_FALSE(import_text(line + '\n' + format_line(2) + '\n' + format_marker(line)));
  remove(get_path("txt"));
  create_directory(get_path("txt"));
  EXPECT_THROW(std::ignore = load_token_ids(), UserError);
}

TEST_F(TextFileImportTest, DistinguishesDamagedLinesFromInterruptedOnes) {
  const std::string line = format_line(1);
  for (std::size_t index = 0; index + 4 < line.size(); index += index / 8 == 24 ? 1 : 8) {  // The count is at 192.
    EXPECT_THAT(import_text(line.substr(0, index)), testing::Optional(testing::IsEmpty()));
    for (const char* replacement : {"", line[index] == '3' ? "1" : "3"})
      EXPECT_FALSE(import_text(std::string(line).replace(index, 1, replacement) + '\n')) << "digit " << index;
  }
}

TEST_F(TextFileImportTest, AcceptsZerosWithinALineOnlyAfterARepair) {
  const std::string line = format_line(1).replace(100, 50, 50, '\0');
  EXPECT_FALSE(import_text(line + '\n'));
  EXPECT_EQ(import_text(line + '\n' + format_marker(line) + '\n' + text_), expected_ids_);
}

TEST_F(TextFileImportTest, RefusesZerosBetweenDuplicatedLines) {
  for (const std::size_t suffix_size : {0, 1, 100}) {
    const std::size_t zero_count = text_.size() - 251 - suffix_size;
    std::string text = text_ + format_line(1) + '\n' + format_line(3) + '\n';
    EXPECT_FALSE(import_text(text.replace(250, zero_count, zero_count, '\0'))) << "suffix_size " << suffix_size;
  }
}

// A slow copy has overwritten the beginning of what a running server appended to the truncated file.
TEST_F(TextFileImportTest, AcceptsTheEndOfALineOnlyIfTheFileHasAllOfIt) {
  const std::string text = format_line(1) + '\n' + format_line(2).substr(5) + '\n' + format_line(3) + '\n';
  EXPECT_FALSE(import_text(text));
  EXPECT_EQ(import_text(text + format_line(2)), expected_ids_);
}

TEST_F(TextFileImportTest, RefusesWhatTheCheckpointShowsToBeTruncatedOrZeroed) {
  for (const std::size_t size : {1UL, 500UL, text_.size() - 2})
    EXPECT_FALSE(import_text(text_.substr(0, size), "3 end")) << size << " bytes";
  for (const std::size_t count : {2UL, format_line(3).size() + 1, format_line(3).size() + 2, 600UL, text_.size()})
    EXPECT_FALSE(import_text(text_.substr(0, text_.size() - count) + std::string(count, '\0'), "3 end")) << count;
  EXPECT_FALSE(import_text(text_.substr(0, 500) + '\n' + format_line(4) + '\n', "3 end"));
  EXPECT_FALSE(import_text(text_.replace(format_line(1).size() - 20, 20, 20, '\0'), "3 end"));
}

TEST_F(TextFileImportTest, AcceptsAnEarlierCopyOnlyIfItsIncompleteLineWasAnInterruptedWrite) {
  const std::string start = format_line(3).substr(0, 250);
  EXPECT_EQ(import_text(text_, "4 end"), expected_ids_);
  EXPECT_EQ(import_text(text_ + start, "4 250:3 end"), expected_ids_);
  EXPECT_FALSE(import_text(text_ + start, "4 250:4 end"));
  EXPECT_EQ(import_text(start + '\n' + format_line(3) + '\n' + text_, "4 end"), expected_ids_);
  for (const std::size_t size : {1, 64, 150, 194, 250}) {
    const std::string line = start.substr(0, size);
    EXPECT_FALSE(import_text(line + '\n' + text_, "4 end")) << size;
    EXPECT_EQ(import_text(line + '\n' + text_ + format_marker(line), "4 end"), expected_ids_) << size;
  }
}

// A copy of the state directory to a full volume leaves an empty checkpoint.
TEST_F(TextFileImportTest, RefusesATruncatedFileThatHasLostItsCheckpoint) {
  EXPECT_EQ(import_text("\n\n" + text_), expected_ids_);
  for (const std::size_t size : {300, 64, 1}) {
    const std::string text = "\n\n" + text_ + format_line(4).substr(0, size);
    EXPECT_FALSE(import_text(text) || import_text(text, "") || import_text(text, std::string(6, '\0'))) << size;
    EXPECT_EQ(import_text(text, "0\n"), expected_ids_);  // The override that the error names.
  }
}

// Without a later checkpoint, a truncation of a longer file leaves the same bytes.
TEST_F(TextFileImportTest, WarnsThatAnInterruptedWriteMayBeATruncation) {
  for (const auto& checkpoint : {std::optional<std::string>(), std::optional<std::string>("3 end")}) {
    for (const std::string& ending :
         {format_line(4).substr(0, 200), std::string(4096, '\0'), std::string(804, '\0') + "\n0123"}) {
      testing::internal::CaptureStderr();
      EXPECT_EQ(import_text(text_ + ending, checkpoint), expected_ids_);
      EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::HasSubstr("so does a truncation"));
    }
  }
}

}  // namespace
}  // namespace braidcast
