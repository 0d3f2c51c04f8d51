#include "runtime/logging/session_log.h"

#include <fcntl.h>
#include <fmt/compile.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <vector>

#include "protocol/reported_skip_reason.h"
#include "runtime/logging/background_writer.h"
#include "runtime/logging/log.h"
#include "runtime/logging/output_check.h"

namespace braidcast {
namespace {

constexpr Duration kWriteInterval = 250ms;
constexpr Duration kFlushTimeout = 5s;
constexpr std::size_t kWriteSize = 1 << 16;

}  // namespace

void format_session_record(const SessionRecord& record, std::string& output) {
  const QualityReport& report = record.report;
  fmt::memory_buffer buffer;
  const fmt::appender line(buffer);
  fmt::format_to(line, FMT_COMPILE(R"({{"session":"{:016x}","time_ms":{},"token_id":"{:016x}","transport":"{}")"),
                 report.session_id, record.unix_time_ms, record.token_id,
                 kSessionTransportNames.at(static_cast<std::size_t>(report.transport)));
  // No text needs escaping: a stream's name has been validated.
  const auto add_text = [&](std::string_view name, std::string_view text) {
    if (!text.empty()) fmt::format_to(line, FMT_COMPILE(R"(,"{}":"{}")"), name, text);
  };
  add_text("stream", record.stream_name);
  for (const auto& [name, member] : kQualityFields) {
    if (report.*member != 0) fmt::format_to(line, FMT_COMPILE(R"(,"{}":{})"), name, report.*member);
  }
  if (report.skipped_segments > 0) add_text("last_skip_reason", format_reported_skip_reason(report.last_skip_reason));
  const bool has_left = report.is_final && !is_denial(record.end);
  add_text("end", has_left ? "left" : kConnectionEndNames.at(static_cast<std::size_t>(record.end)));
  if (record.end_delay_ms != 0) fmt::format_to(line, FMT_COMPILE(R"(,"end_delay_ms":{})"), record.end_delay_ms);
  if (record.address.port != 0) add_text("address", format_endpoint(record.address));
  output.append(buffer.data(), buffer.size()).append("}\n");
}

class SessionLog::Writer {
 public:
  explicit Writer(SessionLogSettings settings) : settings_(std::move(settings)) {
    check_output_format("--session-log", settings_.path, kSessionLogFormat);
    // A FIFO may get its reader later.
    if (const int error = open_file(); error != 0 && (error != ENXIO || !std::filesystem::is_fifo(settings_.path)))
      throw_file_error(error, fmt::format("--session-log {}: cannot open the file", settings_.path));
  }

  void add_record(const SessionRecord& record) {
    const std::lock_guard lock(mutex_);
    if (queue_.size() < kMaxQueuedCount) {
      queue_.push_back(record);
    } else {
      ++dropped_count;
    }
  }

  void write_until_closed() {
    std::vector<SessionRecord> records;
    std::unique_lock lock(mutex_);
    for (bool is_last = false; !is_last;) {
      is_last = change_.wait_for(lock, kWriteInterval, [this] { return is_closed_; });
      records.swap(queue_);
      lock.unlock();
      if (!records.empty()) write_records(records);
      records.clear();
      lock.lock();
    }
    is_finished_ = true;
    change_.notify_all();
  }

  // Returns whether write_until_closed has finished.
  bool close_log() {
    std::unique_lock lock(mutex_);
    is_closed_ = true;
    change_.notify_all();
    if (change_.wait_for(lock, kFlushTimeout, [this] { return is_finished_; })) return true;
    log_error("--session-log {}: a write is blocked, so the last records are lost", settings_.path);
    return false;
  }

  std::atomic<std::uint64_t> written_count = 0;
  std::atomic<std::uint64_t> dropped_count = 0;

 private:
  // Returns errno, or 0. Other users cannot read a new file, because it is personal data.
  int open_file() {
    needs_line_end_ = has_partial_line(settings_.path);
    const int descriptor = open(settings_.path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK | O_CLOEXEC, 0640);
    const int error = descriptor < 0 ? errno : 0;
    file_ = FileDescriptor(descriptor);
    return error;
  }

  [[nodiscard]] bool is_file_at_path() const {
    struct stat open_status {};
    struct stat path_status {};
    return fstat(file_.get(), &open_status) == 0 && stat(settings_.path.c_str(), &path_status) == 0 &&
           open_status.st_dev == path_status.st_dev && open_status.st_ino == path_status.st_ino;
  }

  void write_records(std::span<SessionRecord> records) {
    int error = is_file_at_path() ? 0 : open_file();
    std::string lines;
    while (error == 0 && !records.empty()) {
      lines.clear();
      if (std::exchange(needs_line_end_, false)) lines += '\n';
      std::size_t count = 0;
      for (; count < records.size() && lines.size() < kWriteSize; ++count) {
        if (!settings_.has_addresses) records[count].address = {};
        format_session_record(records[count], lines);
      }
      error = write_lines(file_.get(), lines);
      if (error != 0) break;
      written_count += count;
      records = records.subspan(count);
    }
    dropped_count += records.size();
    if (error != 0) file_ = FileDescriptor();
    if (std::exchange(last_error_, error) == error) return;
    if (error == 0) return log_info("--session-log {}: writing again", settings_.path);
    log_error("--session-log {}: cannot write: {}; dropping records until it can", settings_.path, format_errno(error));
  }

  const SessionLogSettings settings_;
  FileDescriptor file_;
  bool needs_line_end_ = false;
  int last_error_ = 0;

  std::mutex mutex_;  // For the following. It is never held during I/O.
  std::condition_variable change_;
  std::vector<SessionRecord> queue_;
  bool is_closed_ = false;
  bool is_finished_ = false;
};

SessionLog::SessionLog(SessionLogSettings settings)
    : writer_(std::make_shared<Writer>(std::move(settings))),
      thread_([writer = writer_] { writer->write_until_closed(); }) {}

SessionLog::~SessionLog() { writer_->close_log() ? thread_.join() : thread_.detach(); }

void SessionLog::add_record(const SessionRecord& record) { writer_->add_record(record); }

std::uint64_t SessionLog::get_written_count() const { return writer_->written_count; }

std::uint64_t SessionLog::get_dropped_count() const { return writer_->dropped_count; }

}  // namespace braidcast
