#include "media/outputs/position_file.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "protocol/wire.h"
#include "runtime/logging/log.h"
#include "runtime/loop/clock.h"

namespace braidcast {
namespace {

constexpr std::string_view kSignature = "braidcast-position-4";
constexpr std::string_view kVersion3Signature = "braidcast-position-3";
constexpr off_t kFingerprintedSize = 64 << 10;
// A killed process has written whole pages.
constexpr std::size_t kFingerprintedStartSize = 4096;
// No record crosses a sector boundary, so a power loss leaves each one whole.
constexpr std::size_t kRecordSize = 512;
// File systems commit the size of a file within about 30 s, which are 300 segments of 100 ms.
constexpr std::size_t kRecordCount = 512;
// Exceeds a reboot. A file that is published again later has a new audience, which needs its start.
constexpr Duration kMaxResumeDelay = 10min;

// A record is binary, because its commit would not fit as text.
constexpr std::size_t kMaxHeaderSize = 160;
static_assert(kMaxHeaderSize + kMaxCommitSize <= kRecordSize);

struct StoredRecord {
  PositionFile::Record record;
  std::string fingerprint;
};

// A damaged record must not overflow the arithmetic on its values.
bool is_in_range(Duration duration) {
  constexpr Duration kMaxDuration{std::int64_t{1} << 55};
  return duration > -kMaxDuration && duration < kMaxDuration;
}

Duration read_bounded_duration(WireReader& reader) {
  const Duration duration = reader.read_duration();
  reader.require_condition(is_in_range(duration));
  return duration;
}

// The file has Unix times. One that lies in the future, after a step of the wall clock, would hold back new media.
void convert_unix_times(PlaybackCursor& cursor) {
  if (!cursor.reference) return;
  const Duration offset = std::max(read_unix_time_offset(), cursor.ingest_time - read_clock());
  cursor.ingest_time -= offset;
  cursor.reference->ingest_time.value() -= offset;
}

ByteArray<kRecordSize> encode_record(const PositionFile::Record& record, const Sha256Digest& fingerprint) {
  const PlaybackCursor& cursor = record.cursor;
  const GapEvent gap = cursor.missed_gap.value_or(GapEvent{});
  const Duration time_offset = read_unix_time_offset();
  ByteArray<kRecordSize> bytes{};
  WireWriter writer(bytes);
  writer.write_bytes(view_bytes(kSignature));
  writer.write_bytes(fingerprint);
  writer.write_u64(record.size);
  writer.write_u64(record.pending_size);
  writer.write_u8(pack_flags(cursor.reference.has_value(), cursor.missed_gap.has_value(), gap.max_duration.has_value(),
                             cursor.has_stream_ended));
  if (!cursor.reference) return bytes;
  writer.write_u64(cursor.last_segment);
  writer.write_u64(cursor.timeline);
  for (const Duration duration : {cursor.position, cursor.min_position, cursor.reported_duration, gap.min_duration,
                                  gap.max_duration.value_or(0s), cursor.ingest_time.time_since_epoch() + time_offset,
                                  cursor.reference->ingest_time.value().time_since_epoch() + time_offset})
    writer.write_duration(duration);
  writer.write_commit(cursor.reference->commit);
  return bytes;
}

std::optional<StoredRecord> decode_record(std::string_view text) {
  if (!text.starts_with(kSignature)) return std::nullopt;
  WireReader reader(view_bytes(text.substr(kSignature.size())));
  StoredRecord stored{.fingerprint = format_hex(reader.read_array<sizeof(Sha256Digest)>())};
  auto& [cursor, size, pending_size] = stored.record;
  size = static_cast<off_t>(reader.read_u64());
  pending_size = static_cast<off_t>(reader.read_u64());
  bool has_reference = false;
  bool has_gap = false;
  bool has_max_duration = false;
  reader.read_flags(has_reference, has_gap, has_max_duration, cursor.has_stream_ended);
  if (has_reference) {
    cursor.last_segment = reader.read_u64();
    cursor.timeline = reader.read_u64();
    cursor.position = read_bounded_duration(reader);
    cursor.min_position = read_bounded_duration(reader);
    cursor.reported_duration = read_bounded_duration(reader);
    GapEvent gap{0, read_bounded_duration(reader), read_bounded_duration(reader)};
    if (!has_max_duration) gap.max_duration.reset();
    if (has_gap) cursor.missed_gap = gap;
    cursor.ingest_time = TimePoint{read_bounded_duration(reader)};
    const TimePoint reference_time{read_bounded_duration(reader)};
    cursor.reference = {reader.read_commit(), reference_time};
  }
  return reader.is_valid() ? std::optional(stored) : std::nullopt;
}

// Version 0.3.0 wrote text. Its commit has no run, so only its timestamp and the wall clock can measure the gap.
std::optional<StoredRecord> parse_version_3_record(const std::string& text) {
  constexpr std::size_t kEndTimestampOffset = 92;
  constexpr std::uint8_t kEndOfStreamFlag = 4;
  std::istringstream stream(text);
  StoredRecord stored;
  auto& [cursor, size, pending_size] = stored.record;
  std::string signature;
  Commit commit;
  std::int64_t position_us = 0;
  std::int64_t unix_time_us = 0;
  std::int64_t skipped_us = 0;
  bool has_stream_ended = false;
  stream >> signature >> commit.descriptor.segment >> commit.descriptor.timeline >> position_us >> unix_time_us >>
      skipped_us >> has_stream_ended >> size >> pending_size >> stored.fingerprint;
  if (!stream || signature != kVersion3Signature) return std::nullopt;
  if (!std::ranges::all_of(std::array{position_us * 1us, unix_time_us * 1us, skipped_us * 1us}, is_in_range))
    return std::nullopt;
  if (commit.descriptor.segment == 0) return stored;
  commit.descriptor.position = position_us * 1us;
  std::string commit_text;
  if (std::string bytes;
      stream >> commit_text && absl::Base64Unescape(commit_text, &bytes) && bytes.size() > kEndTimestampOffset) {
    WireReader reader(view_bytes(bytes).subspan(kEndTimestampOffset));
    commit.end_timestamp = reader.read_u32();
    commit.flags.is_end_of_stream = (reader.read_u8() & kEndOfStreamFlag) != 0;
  }
  cursor = make_cursor_after({commit, TimePoint{unix_time_us * 1us}});
  if (skipped_us > 0) cursor.record_skip(skipped_us * 1us);
  if (has_stream_ended) {
    commit.descriptor.position = cursor.position;
    commit.flags.is_end_of_stream = true;
    cursor = make_cursor_after({commit, cursor.ingest_time},
                               skipped_us > 0 ? std::optional(make_exact_gap(skipped_us * 1us)) : std::nullopt);
    cursor.has_stream_ended = true;
  }
  return stored;
}

}  // namespace

// A commit without a run is from version 0.3.0, whose signature no seeder accepts.
std::optional<Commit> find_resume_commit(const PlaybackCursor& cursor, TimePoint now) {
  if (!cursor.reference || cursor.has_stream_ended) return std::nullopt;
  const auto& [commit, ingest_time] = *cursor.reference;
  const bool is_recent = now - ingest_time.value() < kMaxResumeDelay;
  return is_recent && commit.run != 0 && !commit.flags.is_end_of_stream ? std::optional(commit) : std::nullopt;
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
    std::optional<StoredRecord> stored = decode_record(text);
    if (!stored) stored = parse_version_3_record(text);
    if (stored && stored->record.size >= 0) {
      convert_unix_times(stored->record.cursor);
      records.push_back(*stored);
      record_sizes_[index] = stored->record.size;
    }
  }
  std::ranges::sort(records, std::greater{}, [](const StoredRecord& stored) {
    return std::pair(stored.record.size, stored.record.cursor.ingest_time);
  });
  for (const auto& [record, fingerprint] : records) {
    if (fingerprint == format_hex(compute_fingerprint(record.size))) return record;
  }
  return std::nullopt;
}

void PositionFile::write_record(const Record& record, ByteView pending_media) {
  if (!recording_.is_open()) return;
  // One write of a fixed size replaces the record, so a killed process leaves a whole one.
  const ByteArray<kRecordSize> bytes = encode_record(record, compute_fingerprint(record.size, pending_media));
  const auto offset = static_cast<off_t>(assign_index(record.size) * kRecordSize);
  if (!file_.is_open()) {
    file_ = FileDescriptor(open(get_path().c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
    // If a full disk refused the record after a write, a restart would remove that segment as incomplete.
    if (file_.is_open()) fallocate(file_.get(), FALLOC_FL_KEEP_SIZE, 0, kRecordCount * kRecordSize);
  }
  if ((!file_.is_open() || pwrite(file_.get(), bytes.data(), bytes.size(), offset) < 0) &&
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

Sha256Digest PositionFile::compute_fingerprint(off_t size, ByteView pending_media) const {
  if (size == 0 && !pending_media.empty()) {
    return compute_sha256(pending_media.first(std::min(pending_media.size(), kFingerprintedStartSize)));
  }
  const off_t offset = std::max<off_t>(size - kFingerprintedSize, 0);
  Bytes bytes(size == 0 ? kFingerprintedStartSize : size - offset);
  bytes.resize(std::max<ssize_t>(pread(recording_.get(), bytes.data(), bytes.size(), offset), 0));
  return compute_sha256(bytes);
}

}  // namespace braidcast
