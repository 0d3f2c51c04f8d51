#include "runtime/logging/event_log.h"

#include <fcntl.h>

#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/logging/output_check.h"
#include "viewer/gap_accumulator.h"

namespace braidcast {
namespace {

// About six hours of events.
constexpr std::size_t kMaxQueuedSize = 4 << 20;
constexpr Duration kFlushTimeout = 5s;

// The result is not open for a FIFO that has no reader yet.
FileDescriptor open_for_append(const std::string& path) {
  check_output_format("--events", path, kEventLogFormat);
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK | O_CLOEXEC, 0666));
  if (const int error = errno; !file.is_open() && (error != ENXIO || !std::filesystem::is_fifo(path)))
    throw_file_error(error, fmt::format("--events {}: cannot open the file", path));
  return file;
}

std::int64_t to_whole_milliseconds(Duration duration) { return duration / 1ms; }

// A stream's name needs no escaping.
std::string format_stream_field(std::string_view name) {
  return name.empty() ? "" : fmt::format(R"(,"stream":"{}")", name);
}

}  // namespace

EventLog::EventLog(const std::string& path)
    : path_(path),
      needs_line_end_(has_partial_line(path)),
      writer_(
          open_for_append(path), kMaxQueuedSize,
          [path](int error) {
            log_error("--events {}: cannot write: {}; the stream continues without events", path, format_errno(error));
          },
          path) {}

void EventLog::write_stored(SegmentNumber segment, std::string_view stream_name) {
  write_event("stored", segment, format_stream_field(stream_name));
}

void EventLog::write_evicted(SegmentNumber segment, std::string_view stream_name) {
  write_event("evicted", segment, format_stream_field(stream_name));
}

void EventLog::write_published(const PublishedEvent& event) {
  const SegmentDescriptor& descriptor = event.commit.descriptor;
  write_event("published", descriptor.segment,
              fmt::format(R"(,"size_bytes":{},"sha256":"{}","ingest_time_ms":{},"holder_count":{})"
                          R"(,"position_ms":{},"duration_ms":{}{})",
                          event.commit.media_size, format_hex(event.media_sha256),
                          to_whole_milliseconds(descriptor.ingest_time.time_since_epoch()), event.holder_count,
                          to_whole_milliseconds(descriptor.position), to_whole_milliseconds(event.commit.duration),
                          event.commit.flags.is_unverified ? R"(,"is_unverified":true)" : ""));
}

void EventLog::write_played(SegmentNumber segment, ByteView media, Duration unix_time, Duration lateness,
                            bool is_unverified) {
  std::string fields =
      fmt::format(R"(,"size_bytes":{},"sha256":"{}")", media.size(), format_hex(compute_sha256(media)));
  if (lateness > 0s) fields += fmt::format(R"(,"late_ms":{})", to_whole_milliseconds(lateness));
  if (is_unverified) fields += R"(,"is_unverified":true)";
  write_event("played", segment, fields, unix_time);
}

void EventLog::write_skipped(SegmentNumber segment, std::string_view reason, Duration duration, Duration unix_time,
                             bool is_estimate) {
  write_event("skipped", segment,
              fmt::format(R"(,"reason":"{}","duration_ms":{}{})", reason,
                          std::chrono::round<std::chrono::milliseconds>(duration).count(),
                          is_estimate ? R"(,"is_estimate":true)" : ""),
              unix_time);
}

void EventLog::write_live_delay(Duration live_delay) {
  write_line("live_delay", fmt::format(R"(,"live_delay_ms":{})", to_whole_milliseconds(live_delay)), read_unix_time());
}

void EventLog::write_gap(const GapEvent& event, Duration unix_time) {
  const RoundedGap gap = round_gap(event);
  write_event("gap", event.segment,
              fmt::format(R"(,"min_duration_ms":{},"max_duration_ms":{})", gap.min_duration_ms,
                          gap.max_duration_ms ? std::to_string(*gap.max_duration_ms) : "null"),
              unix_time);
}

void EventLog::write_switched(std::string_view stream_name, Duration unix_time) {
  write_event("switched", 0, fmt::format(R"(,"stream":"{}")", stream_name), unix_time);
}

void EventLog::write_undelivered(SegmentNumber segment, std::string_view reason, std::size_t missing_size) {
  write_event("undelivered", segment, fmt::format(R"(,"reason":"{}","missing_bytes":{})", reason, missing_size));
}

bool EventLog::wait_until_written() {
  const bool is_complete = writer_.wait_until_written(kFlushTimeout) && !has_discarded_events_;
  if (!is_complete) log_error("--events {}: not all events were written", path_);
  return is_complete;
}

void EventLog::write_event(std::string_view name, SegmentNumber segment, std::string_view fields, Duration unix_time) {
  write_line(name, fmt::format(R"(,"segment":{}{})", segment, fields), unix_time);
}

void EventLog::write_line(std::string_view name, std::string_view fields, Duration unix_time) {
  if (std::exchange(needs_line_end_, false)) writer_.queue_record("\n");
  const std::string line = fmt::format(R"({{"event":"{}","time_ms":{}{}}})"
                                       "\n",
                                       name, to_whole_milliseconds(unix_time), fields);
  if (!writer_.queue_record(line) && !std::exchange(has_discarded_events_, true)) {
    log_error("--events {}: {} bytes are waiting to be written; discarding further events", path_, kMaxQueuedSize);
  }
}

}  // namespace braidcast
