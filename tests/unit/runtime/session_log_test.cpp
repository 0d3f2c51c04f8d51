#include "runtime/logging/session_log.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "common/error.h"
#include "common/file_descriptor.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::Not;

class SessionLogTest : public testing::Test {
 protected:
  SessionLogTest() { std::filesystem::create_directories(directory_); }
  ~SessionLogTest() override { std::filesystem::remove_all(directory_); }

  static std::string read_text(const std::string& path) {
    return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
  }
  // Returns once the record has been written or dropped.
  void add_record(SessionLog& log) const {
    const auto count_records = [&] { return log.get_written_count() + log.get_dropped_count(); };
    const std::uint64_t count = count_records();
    log.add_record(record_);
    while (count_records() == count) std::this_thread::sleep_for(5ms);
  }

  const std::string directory_ = testing::TempDir() + "session_log_" + std::to_string(getpid());
  const std::string path_ = directory_ + "/sessions.jsonl";
  const SessionRecord record_{.token_id = 7, .address = Endpoint::from_ipv4(0xC0000201, 4000)};
  const std::string line_ =
      R"({"session":"0000000000000000","time_ms":0,"token_id":"0000000000000007","transport":"udp"})"
      "\n";
};

TEST_F(SessionLogTest, HasAddressesOnlyOnRequest) {
  SessionLog({path_}).add_record(record_);
  EXPECT_EQ(read_text(path_), line_);
  SessionLog({path_, true}).add_record(record_);
  EXPECT_THAT(read_text(path_), HasSubstr(R"("address":"192.0.2.1:4000")"));
}

TEST_F(SessionLogTest, FollowsARenameAndATruncation) {
  SessionLog log({path_});
  add_record(log);
  std::filesystem::rename(path_, path_ + ".1");
  add_record(log);
  EXPECT_EQ(read_text(path_ + ".1"), line_);
  EXPECT_EQ(read_text(path_), line_);
  std::filesystem::resize_file(path_, 0);
  add_record(log);
  EXPECT_EQ(read_text(path_), line_);
}

TEST_F(SessionLogTest, EndsTheLineThatACrashHasCut) {
  for (const std::size_t size : {1, 5, 12, 40}) {
    std::ofstream(path_) << line_.substr(0, size);
    for (int start_index = 0; start_index < 2; ++start_index) SessionLog({path_}).add_record(record_);
    EXPECT_EQ(read_text(path_), line_.substr(0, size) + "\n" + line_ + line_);
  }
}

TEST_F(SessionLogTest, RefusesAFileWithOtherData) {
  std::ofstream(path_) << R"({"event":"stored"})";
  EXPECT_THROW(SessionLog({path_}), UserError);
  EXPECT_THAT(read_text(path_), Not(HasSubstr("\n")));
}

TEST_F(SessionLogTest, ResumesAfterAFullDisk) {
  std::filesystem::create_symlink("/dev/full", path_);
  SessionLog log({path_});
  add_record(log);
  EXPECT_EQ(log.get_dropped_count(), 1);
  std::filesystem::remove(path_);
  add_record(log);
  EXPECT_EQ(read_text(path_), line_);
}

TEST_F(SessionLogTest, BlockedWriteNeitherBlocksTheCallerNorGrowsTheQueue) {
  ASSERT_EQ(mkfifo(path_.c_str(), 0600), 0);
  const FileDescriptor reader(open(path_.c_str(), O_RDONLY | O_NONBLOCK));
  SessionLog log({path_});
  constexpr std::uint64_t kRecordCount = 4 * SessionLog::kMaxQueuedCount;
  for (std::uint64_t index = 0; index < kRecordCount; ++index) log.add_record(record_);
  // The writer holds one batch, and the pipe takes 64 KiB.
  EXPECT_GE(log.get_dropped_count(), kRecordCount - 2 * SessionLog::kMaxQueuedCount - 1000);

  std::string buffer(1 << 16, '\0');
  while (log.get_written_count() + log.get_dropped_count() < kRecordCount) {
    if (read(reader.get(), buffer.data(), buffer.size()) <= 0) std::this_thread::sleep_for(1ms);
  }
  EXPECT_GE(log.get_written_count(), SessionLog::kMaxQueuedCount);
}

}  // namespace
}  // namespace braidcast
