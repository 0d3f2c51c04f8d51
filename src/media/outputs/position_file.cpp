#include "media/outputs/position_file.h"

#include <fcntl.h>

#include <fstream>

#include "runtime/log.h"

namespace braidcast {
namespace {

constexpr std::string_view kSignature = "braidcast-position-2";
constexpr off_t kFingerprintedSize = 64 << 10;
// A killed process has written whole pages.
constexpr std::size_t kFingerprintedStartSize = 4096;

}  // namespace

Duration RecordingEnd::measure_gap(const Commit& next, Duration next_unix_time) const {
  if (segment == 0) return 0s;
  const Duration difference = next.descriptor.position - position - reports.skipped_duration;
  if (next.descriptor.timeline == timeline) return difference;
  // The viewer joins the next stream like any other.
  if (reports.has_stream_ended) return 0s;
  if (next.history.ended_timeline == timeline) return next.history.ended_position + difference;
  // No record relates the two timelines, and the clocks of their publishers may differ.
  return next_unix_time - unix_time - reports.skipped_duration;
}

PositionFile::PositionFile(std::filesystem::path recording_path)
    : recording_path_(std::move(recording_path)), recording_(open(recording_path_.c_str(), O_RDONLY | O_CLOEXEC)) {}

std::optional<PositionFile::Record> PositionFile::read_record() const {
  if (!recording_.is_open()) return std::nullopt;
  std::ifstream stream(get_path());
  std::string signature;
  std::string fingerprint;
  Record record;
  std::int64_t position_us = 0;
  std::int64_t unix_time_us = 0;
  std::int64_t skipped_us = 0;
  stream >> signature >> record.end.segment >> record.end.timeline >> position_us >> unix_time_us >> skipped_us >>
      record.end.reports.has_stream_ended >> record.size >> record.pending_size >> fingerprint;
  record.end.position = position_us * 1us;
  record.end.unix_time = unix_time_us * 1us;
  record.end.reports.skipped_duration = skipped_us * 1us;
  const bool is_valid =
      stream && signature == kSignature && record.size >= 0 && fingerprint == compute_fingerprint(record.size);
  return is_valid ? std::optional(record) : std::nullopt;
}

void PositionFile::write_record(const Record& record, ByteView pending_media) {
  if (!recording_.is_open()) return;
  // One write of a fixed size replaces the record, so a killed process leaves a whole one.
  const std::string text =
      fmt::format("{} {:20} {:20} {:20} {:20} {:20} {:d} {:20} {:20} {}\n", kSignature, record.end.segment,
                  record.end.timeline, record.end.position / 1us, record.end.unix_time / 1us,
                  record.end.reports.skipped_duration / 1us, record.end.reports.has_stream_ended, record.size,
                  record.pending_size, compute_fingerprint(record.size, pending_media));
  if (!file_.is_open()) {
    file_ = FileDescriptor(open(get_path().c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
  }
  if ((!file_.is_open() || pwrite(file_.get(), text.data(), text.size(), 0) < 0) && !std::exchange(has_failed_, true)) {
    const std::string cause = format_errno();
    log_warning("cannot write {}: {}; a restart within the live delay can record segments twice", get_path().string(),
                cause);
  }
}

std::filesystem::path PositionFile::get_path() const {
  return recording_path_.parent_path() / ('.' + recording_path_.filename().string() + ".position");
}

std::string PositionFile::compute_fingerprint(off_t size, ByteView pending_media) const {
  if (size == 0 && !pending_media.empty()) {
    return format_hex(compute_sha256(pending_media.first(std::min(pending_media.size(), kFingerprintedStartSize))));
  }
  const off_t offset = std::max<off_t>(size - kFingerprintedSize, 0);
  Bytes bytes(size == 0 ? kFingerprintedStartSize : size - offset);
  bytes.resize(std::max<ssize_t>(pread(recording_.get(), bytes.data(), bytes.size(), offset), 0));
  return format_hex(compute_sha256(bytes));
}

}  // namespace braidcast
