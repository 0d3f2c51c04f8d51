#include "audience/log_reader.h"

#include <zlib.h>

#include <atomic>
#include <future>
#include <memory>

#include "audience/session_parser.h"
#include "common/error.h"
#include "common/file_descriptor.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

// A longer line is no record, and is cut into damaged lines of this size.
constexpr std::size_t kChunkSize = 1 << 20;

// Hands out whole lines to any thread. It is open only while it is being read.
class LogFile {
 public:
  // Returns false at the end of the file.
  bool read_chunk(const std::string& path, std::string& chunk) {
    const std::lock_guard lock(mutex_);
    if (is_finished_) return false;
    is_finished_ = true;  // Also after an exception.
    if (!file_) file_.reset(gzopen(path.c_str(), "rbe"));
    if (!file_) throw UserError("cannot read the session log {}: {}", path, format_errno());
    const std::size_t kept_size = partial_line_.size();
    chunk.resize(kept_size + kChunkSize);
    std::ranges::copy(partial_line_, chunk.begin());
    const int size = gzread(file_.get(), &chunk[kept_size], kChunkSize);
    int error = Z_OK;
    const char* message = gzerror(file_.get(), &error);
    if (size < 0) throw UserError("cannot read the session log {}", message);  // The message starts with the path.
    if (error != Z_OK) log_warning("{}; its remaining records are missing", message);
    chunk.resize(kept_size + size);
    is_finished_ = size < static_cast<int>(kChunkSize);
    const std::size_t line_end = is_finished_ ? std::string::npos : chunk.rfind('\n');
    partial_line_ = line_end == std::string::npos ? "" : chunk.substr(line_end + 1);
    chunk.resize(chunk.size() - partial_line_.size());
    if (is_finished_) file_.reset();
    return true;
  }

  std::atomic<std::uint64_t> record_count = 0;
  std::atomic<std::uint64_t> damaged_line_count = 0;
  std::atomic<bool> has_other_start = false;  // A chunk without any record begins unlike one.

 private:
  std::mutex mutex_;
  std::unique_ptr<gzFile_s, int (*)(gzFile)> file_{nullptr, gzclose};
  std::string partial_line_;
  bool is_finished_ = false;
};

void read_file(const std::string& path, LogFile& file, SessionTable& table) {
  constexpr std::string_view kRecordStart = R"({"session":")";
  for (std::string chunk; file.read_chunk(path, chunk);) {
    const bool has_record_start = kRecordStart.starts_with(chunk.substr(0, kRecordStart.size()));
    std::uint64_t record_count = 0;
    const std::uint64_t damaged_count = parse_session_records(chunk, [&](const SessionRecord& record) {
      table.add_record(record);
      ++record_count;
    });
    file.record_count += record_count;
    file.damaged_line_count += damaged_count;
    if (record_count == 0 && damaged_count > 0 && !has_record_start) file.has_other_start = true;
  }
}

}  // namespace

SessionLogs read_session_logs(const std::vector<std::string>& paths, int thread_count) {
  std::vector<LogFile> files(paths.size());
  SessionTable table;
  std::vector<std::future<void>> tasks;
  tasks.reserve(thread_count);
  for (int thread_index = 0; thread_index < thread_count; ++thread_index) {
    // Each starts at another file, so that they decompress in parallel, and all share the last ones.
    tasks.push_back(std::async(std::launch::async, [&, first_index = paths.size() * thread_index / thread_count] {
      for (std::size_t offset = 0; offset < paths.size(); ++offset) {
        const std::size_t index = (first_index + offset) % paths.size();
        read_file(paths[index], files[index], table);
      }
    }));
  }
  for (std::future<void>& task : tasks) task.get();

  SessionLogs logs{std::move(table).extract_sessions()};
  for (std::size_t index = 0; index < paths.size(); ++index) {
    const LogFile& file = files[index];
    if (file.record_count == 0 && file.has_other_start)
      throw UserError("{} holds other data; expected a file of \"seed --session-log\"", paths[index]);
    if (file.damaged_line_count > 0)
      log_warning("{}: ignoring {} damaged lines", paths[index], file.damaged_line_count.load());
    logs.record_count += file.record_count;
    logs.damaged_line_count += file.damaged_line_count;
  }
  return logs;
}

}  // namespace braidcast
