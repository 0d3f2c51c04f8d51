#include "media/outputs/position_file.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "protocol/media_timestamp.h"
#include "protocol/wire.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

constexpr std::string_view kSignature = "braidcast-position-3";
constexpr off_t kFingerprintedSize = 64 << 10;
// A killed process has written whole pages.
constexpr std::size_t kFingerprintedStartSize = 4096;
// No record crosses a sector boundary, so a power loss leaves each one whole.
constexpr std::size_t kRecordSize = 512;
// File systems commit the size of a file within about 30 s.
constexpr std::size_t kRecordCount = 128;
// Exceeds a reboot. A file that is published again later has a new audience, which needs its start.
constexpr Duration kMaxResumeDelay = 10min;

std::string format_commit(const std::optional<Commit>& commit) {
  ByteArray<kMaxCommitSize> buffer;
  WireWriter writer(buffer);
  if (commit) writer.write_commit(*commit);
  return absl::Base64Escape(std::string(writer.get_written().begin(), writer.get_written().end()));
}

std::optional<Commit> parse_commit(const std::string& text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) return std::nullopt;
  WireReader reader(view_bytes(bytes));
  const Commit commit = reader.read_commit();
  return reader.is_complete() ? std::optional(commit) : std::nullopt;
}

struct StoredRecord {
  PositionFile::Record record;
  std::string fingerprint;
};

std::optional<StoredRecord> parse_record(const std::string& text) {
  std::istringstream stream(text);
  std::string signature;
  std::string fingerprint;
  PositionFile::Record record;
  std::int64_t position_us = 0;
  std::int64_t unix_time_us = 0;
  std::int64_t skipped_us = 0;
  stream >> signature >> record.end.segment >> record.end.timeline >> position_us >> unix_time_us >> skipped_us >>
      record.end.reports.has_stream_ended >> record.size >> record.pending_size >> fingerprint;
  record.end.position = position_us * 1us;
  record.end.unix_time = unix_time_us * 1us;
  record.end.reports.skipped_duration = skipped_us * 1us;
  if (!stream || signature != kSignature || record.size < 0) return std::nullopt;
  if (std::string commit_text; stream >> commit_text) record.end.commit = parse_commit(commit_text);
  return StoredRecord{record, fingerprint};
}

}  // namespace

bool RecordingEnd::has_passed(const PlayerSegment& other) const {
  const Duration reported_duration = position + reports.skipped_duration - other.position;
  const bool is_reported = reported_duration > 0s && other.duration - reported_duration < kMinGap;
  return other.timeline == timeline && (other.position < position || is_reported);
}

std::optional<Commit> RecordingEnd::find_resume_commit(Duration current_unix_time) const {
  const bool is_unfinished = commit && !commit->flags.is_end_of_stream && !reports.has_stream_ended;
  return is_unfinished && current_unix_time - unix_time < kMaxResumeDelay ? commit : std::nullopt;
}

Duration RecordingEnd::measure_unreported_part(SegmentNumber other_timeline, Duration start_position,
                                               Duration duration) const {
  const Duration overlap = position + reports.skipped_duration - start_position;
  if (other_timeline != timeline || overlap <= 0s) return duration;
  return duration - overlap < kMinGap ? 0s : duration - overlap;
}

Duration RecordingEnd::measure_gap(const Commit& next, Duration next_unix_time) const {
  if (segment == 0) return 0s;
  const Duration difference = next.descriptor.position - position - reports.skipped_duration;
  if (next.descriptor.timeline == timeline) return difference;
  // The viewer joins the next stream like any other.
  if (reports.has_stream_ended) return 0s;
  const Commit last = commit.value_or(Commit{.descriptor = {.timeline = timeline, .position = position}});
  if (const std::optional<Duration> duration = measure_ended_streams(last, next)) return *duration + difference;
  // No record relates the two timelines, and the clocks of their publishers may differ.
  const Duration arrival_gap = next_unix_time - unix_time;
  // The stream's timestamps relate them exactly, if they continue.
  const std::optional<Duration> step =
      measure_timestamp_step(commit ? commit->end_timestamp : 0, next.end_timestamp, arrival_gap + next.duration);
  return (step ? *step - next.duration : arrival_gap) - reports.skipped_duration;
}

PositionFile::PositionFile(std::filesystem::path recording_path)
    : recording_path_(std::move(recording_path)),
      recording_(open(recording_path_.c_str(), O_RDONLY | O_CLOEXEC)),
      record_sizes_(kRecordCount, -1) {}

std::optional<PositionFile::Record> PositionFile::read_record() {
  if (!recording_.is_open()) return std::nullopt;
  std::vector<StoredRecord> records;
  std::ifstream stream(get_path());
  for (std::size_t index = 0; index < kRecordCount && stream; ++index) {
    std::string text(kRecordSize, ' ');
    stream.read(text.data(), kRecordSize);
    if (const std::optional<StoredRecord> stored = parse_record(text)) {
      records.push_back(*stored);
      record_sizes_[index] = stored->record.size;
    }
  }
  std::ranges::sort(records, std::greater{}, [](const StoredRecord& stored) {
    return std::pair(stored.record.size, stored.record.end.unix_time);
  });
  for (const auto& [record, fingerprint] : records) {
    if (fingerprint == compute_fingerprint(record.size)) return record;
  }
  return std::nullopt;
}

void PositionFile::write_record(const Record& record, ByteView pending_media) {
  if (!recording_.is_open()) return;
  // One write of a fixed size replaces the record, so a killed process leaves a whole one.
  std::string text = fmt::format("{} {} {} {} {} {} {:d} {} {} {}", kSignature, record.end.segment, record.end.timeline,
                                 record.end.position / 1us, record.end.unix_time / 1us,
                                 record.end.reports.skipped_duration / 1us, record.end.reports.has_stream_ended,
                                 record.size, record.pending_size, compute_fingerprint(record.size, pending_media));
  text = fmt::format("{:{}}\n", text + ' ' + format_commit(record.end.commit), kRecordSize - 1);
  const auto offset = static_cast<off_t>(assign_index(record.size) * kRecordSize);
  if (!file_.is_open()) {
    file_ = FileDescriptor(open(get_path().c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
  }
  if ((!file_.is_open() || pwrite(file_.get(), text.data(), text.size(), offset) < 0) &&
      !std::exchange(has_failed_, true)) {
    const std::string cause = format_errno();
    log_warning("cannot write {}: {}; a restart within the live delay can record segments twice", get_path().string(),
                cause);
  }
}

FileDescriptor PositionFile::open_for_reading() const {
  if (!recording_.is_open()) return FileDescriptor();
  return FileDescriptor(open(get_path().c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
}

std::filesystem::path PositionFile::get_path() const {
  return recording_path_.parent_path() / ('.' + recording_path_.filename().string() + ".position");
}

std::size_t PositionFile::assign_index(off_t size) {
  auto entry = std::ranges::find(record_sizes_, size);
  if (entry == record_sizes_.end())
    entry = std::ranges::find_if(record_sizes_, [&](off_t other) { return other > size; });
  if (entry == record_sizes_.end()) entry = std::ranges::min_element(record_sizes_);
  *entry = size;
  return entry - record_sizes_.begin();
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
