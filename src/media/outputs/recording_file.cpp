#include "media/outputs/recording_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "common/error.h"
#include "media/ts/packet.h"

namespace braidcast {
namespace {

constexpr auto kPacketStride = static_cast<off_t>(kTsPacketSize);
constexpr off_t kProbeSize = 16 * kPacketStride;

bool starts_with_packets(const FileDescriptor& file, off_t size) {
  for (off_t offset = 0; offset < std::min(size, kProbeSize); offset += kPacketStride) {
    std::uint8_t byte = 0;
    if (pread(file.get(), &byte, 1, offset) != 1 || byte != kTsSyncByte) return false;
  }
  return size >= kPacketStride;
}

// Returns 0 or an errno value. EINVAL means that the file system has nothing to synchronize.
int synchronize_file(const FileDescriptor& file) {
  return !file.is_open() || fsync(file.get()) == 0 || errno == EINVAL ? 0 : errno;
}

// Returns 0 or an errno value. Unlike fsync, this blocks no append, and saves neither the size nor the disk's cache.
int write_back_file(const FileDescriptor& file) {
  constexpr int kFlags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  return !file.is_open() || sync_file_range(file.get(), 0, 0, kFlags) == 0 || errno == ENOSYS ? 0 : errno;
}

}  // namespace

bool is_locked_by_fsync(const FileDescriptor& file) {
  struct statfs file_system {};
  return fstatfs(file.get(), &file_system) == 0 && file_system.f_type == FUSE_SUPER_MAGIC;
}

void check_recording_format(const std::string& path, const std::string& name, off_t size) {
  if (size == 0) return;
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) throw UserError("cannot open {}: {}", name, format_errno());
  if (!starts_with_packets(file, size)) {
    throw UserError("{} holds {} bytes that are not MPEG-TS; expected a new file, or a recording to append to", name,
                    size);
  }
}

RecordingFile::RecordingFile(FileDescriptor file, const std::filesystem::path& path, bool defers_fsync)
    : file_(std::move(file)),
      defers_fsync_(defers_fsync),
      directory_(open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)),
      position_file_(path),
      initial_record_(position_file_.read_record().value_or(PositionFile::Record{})),
      synchronization_thread_(std::bind_front(&RecordingFile::synchronize_until_stopped, this)) {}

int RecordingFile::write_segment(const PlayerSegment& segment) {
  if (const int error = cursor_ ? writeback_error_.load() : repair_tail()) return error;
  const off_t size = lseek(file_.get(), 0, SEEK_END);
  const off_t new_size = size + std::ssize(*segment.media);
  previous_record_ = {cursor_.value_or(initial_record_.cursor), size};
  position_file_.write_record({previous_record_.cursor, size, new_size}, *segment.media);
  if (const int error = write_bytes(*segment.media)) {
    remove_segment();
    return error;
  }
  cursor_ = make_cursor_after({segment.commit.value_or(Commit{}), segment.local_ingest_time});
  cursor_->has_stream_ended = segment.flags.is_end_of_stream;
  position_file_.write_record({*cursor_, new_size});
  request_synchronization();
  return 0;
}

int RecordingFile::remove_segment() {
  if (ftruncate(file_.get(), lseek(file_.get(), previous_record_.size, SEEK_SET)) != 0) return errno;
  cursor_ = previous_record_.cursor;
  position_file_.write_record(previous_record_);
  request_synchronization();
  return 0;
}

void RecordingFile::save_cursor(const PlaybackCursor& cursor) {
  PlaybackCursor& saved = cursor_ ? *cursor_ : initial_record_.cursor;
  if (!saved.reference) return;
  saved = cursor;
  position_file_.write_record(cursor_ ? PositionFile::Record{cursor, lseek(file_.get(), 0, SEEK_END)}
                                      : initial_record_);
  request_synchronization();
}

int RecordingFile::close_target() {
  synchronization_thread_ = {};
  if (writeback_error_ != 0) return writeback_error_;
  if (const int error = cursor_ ? 0 : remove_partial_segment()) return error;
  synchronize_file(position_file_.open_for_reading());
  if (const int error = synchronize_file(file_)) return error;
  // Each close of a descriptor flushes a network file system, which may report an error only then.
  if (const int copy = fcntl(file_.get(), F_DUPFD_CLOEXEC, 0); copy >= 0 && close(copy) != 0) return errno;
  return synchronize_file(directory_);
}

int RecordingFile::remove_partial_segment() {
  const off_t size = lseek(file_.get(), 0, SEEK_END);
  if (size <= initial_record_.size || size > initial_record_.pending_size) return 0;
  previous_record_ = {initial_record_.cursor, initial_record_.size};
  return remove_segment();
}

int RecordingFile::repair_tail() {
  if (const int error = remove_partial_segment()) return error;
  const off_t size = lseek(file_.get(), 0, SEEK_END);
  return write_bytes(Bytes((kPacketStride - size % kPacketStride) % kPacketStride, 0xFF));
}

int RecordingFile::write_bytes(ByteView bytes) const {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(file_.get(), bytes.data(), bytes.size()));
    if (size < 0) return errno;
    bytes = bytes.subspan(size);
  }
  return 0;
}

void RecordingFile::request_synchronization() {
  const std::lock_guard lock(mutex_);
  has_unsynchronized_change_ = true;
  change_condition_.notify_one();
}

bool RecordingFile::wait_for_change(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  return change_condition_.wait(lock, stop, [this] { return std::exchange(has_unsynchronized_change_, false); });
}

void RecordingFile::synchronize_until_stopped(const std::stop_token& stop) {
  const auto save_file = [this](const FileDescriptor& file) {
    const int error = write_back_file(file);
    return error != 0 || defers_fsync_ ? error : synchronize_file(file);
  };
  // The kernel reports an error once.
  for (bool is_first = true; writeback_error_ == 0 && wait_for_change(stop); is_first = false) {
    // First, so that the disk has a record for each size of the recording.
    save_file(position_file_.open_for_reading());
    const int error = save_file(file_);
    writeback_error_ = error == 0 && is_first && !defers_fsync_ ? synchronize_file(directory_) : error;
  }
}

}  // namespace braidcast
