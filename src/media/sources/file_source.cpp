#include "media/sources/file_source.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <thread>

#include "common/error.h"
#include "media/descriptor_wait.h"
#include "media/ts/format_check.h"
#include "media/ts/packet_framer.h"

namespace braidcast {
namespace {

constexpr std::size_t kFingerprintSampleSize = 1 << 20;
constexpr Duration kRewriteTimeout = 10s;
// Two segmenters agree within 6 s.
constexpr std::uint64_t kPrerollSize = 7 * kMaxSegmentSize;

}  // namespace

// O_NONBLOCK lets a named pipe open before its writer does.
FileSource::FileSource(const std::string& path)
    : name_(path == "-" ? "on standard input" : '"' + path + '"'),
      file_(std::make_shared<FileDescriptor>(path == "-" ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                                         : open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC))) {
  struct stat status {};
  if (!file_->is_open() || fstat(file_->get(), &status) != 0) {
    throw UserError("cannot open input {}: {}", name_, format_errno());
  }
  if (S_ISDIR(status.st_mode)) throw UserError("input {} is a directory; expected an MPEG-TS file", name_);
  if (isatty(file_->get()) != 0) throw UserError("input {} is a terminal; expected a pipe from an encoder", name_);
  if (S_ISREG(status.st_mode)) {
    kind_ = InputKind::kFile;
    file_offset_ = start_offset_ = lseek(file_->get(), 0, SEEK_CUR);
    size_ = std::max<off_t>(status.st_size - start_offset_, 0);
    Bytes prefix;
    while (!is_format_checked_) prefix = read_data({}).bytes;
    pending_bytes_ = std::move(prefix);
    fingerprint_ = compute_fingerprint();
  }
}

FileData FileSource::read_data(Duration timeout) {
  if (rewrite_wait_duration_) return wait_for_rewrite(timeout);
  if (!wait_for_descriptor(file_->get(), POLLIN, timeout)) return {};
  Bytes bytes = std::exchange(pending_bytes_, {});
  const ssize_t size = kind_ == InputKind::kFile ? pread(file_->get(), buffer_.data(), buffer_.size(), file_offset_)
                                                 : read(file_->get(), buffer_.data(), buffer_.size());
  if (size < 0 && errno != EAGAIN && errno != EINTR) throw UserError("cannot read input {}: {}", name_, format_errno());
  // After the read, so that it also covers a change just before that.
  if (kind_ == InputKind::kFile && is_format_checked_ && has_other_content()) {
    pending_bytes_ = std::move(bytes);
    rewrite_wait_duration_ = 0s;
    return {};
  }
  file_offset_ += std::max<ssize_t>(size, 0);
  bytes.insert(bytes.end(), buffer_.begin(), buffer_.begin() + std::max<ssize_t>(size, 0));
  if (!is_format_checked_) {
    if (size != 0 && bytes.size() < kFormatProbeSize) {
      pending_bytes_ = std::move(bytes);
      return {};
    }
    check_input_format(name_, bytes);
    is_format_checked_ = true;
  }
  return {.bytes = std::move(bytes), .is_end = size == 0};
}

bool FileSource::is_shorter() const {
  struct stat status {};
  return fstat(file_->get(), &status) == 0 && std::cmp_less(status.st_size - start_offset_, size_);
}

// Appending changes the time too, but not the fingerprint.
bool FileSource::has_other_content() {
  struct stat status {};
  if (fstat(file_->get(), &status) != 0) return false;
  const auto time = std::chrono::seconds(status.st_ctim.tv_sec) + std::chrono::nanoseconds(status.st_ctim.tv_nsec);
  const bool has_changed = std::exchange(change_time_, time) != time;
  return is_shorter() || (has_changed && compute_fingerprint() != fingerprint_);
}

// `cp` truncates its destination before it writes the same bytes again.
FileData FileSource::wait_for_rewrite(Duration timeout) {
  if (is_shorter() && rewrite_wait_duration_ < kRewriteTimeout) {
    std::this_thread::sleep_for(timeout);
    rewrite_wait_duration_ = rewrite_wait_duration_.value() + timeout;
    return {};
  }
  *is_truncated_ = is_shorter() || compute_fingerprint() != fingerprint_;
  if (!*is_truncated_) rewrite_wait_duration_.reset();
  return {.is_end = *is_truncated_};
}

Sha256Digest FileSource::compute_fingerprint() const {
  const std::string size_text = std::to_string(size_);
  Bytes sample(size_text.begin(), size_text.end());
  const std::size_t sample_size = std::min<std::uint64_t>(size_, kFingerprintSampleSize);
  append_bytes(sample, read_range(0, sample_size));
  append_bytes(sample, read_range(size_ - sample_size, sample_size));
  return compute_sha256(sample);
}

std::uint64_t FileSource::seek_before(std::uint64_t media_offset, const ExpectedMedia& expected) {
  if (media_offset <= kPrerollSize) return 0;
  const std::size_t first_packet_offset = find_sync_candidate(pending_bytes_, 0);
  // Damage within the file has shifted the packets, so only a read from its start finds the offset.
  if (!has_sync_bytes(read_range(first_packet_offset + media_offset, kSyncByteCount * kTsPacketSize))) return 0;
  // Damage to whole packets keeps their alignment.
  if (expected.is_equal && !expected.is_equal(read_range(first_packet_offset + media_offset, expected.size))) return 0;
  const std::uint64_t offset = (media_offset - kPrerollSize) / kTsPacketSize * kTsPacketSize;
  bool has_tables = false;  // Some files have them only at their start.
  visit_packets(read_range(first_packet_offset + offset, kMaxSegmentSize),
                [&](TsPacket packet) { has_tables |= packet.get_pid() == kPatPid; });
  if (!has_tables) return 0;
  pending_bytes_.clear();
  file_offset_ = start_offset_ + static_cast<off_t>(first_packet_offset + offset);
  return offset;
}

Bytes FileSource::read_range(std::uint64_t offset, std::size_t size) const {
  Bytes bytes(size);
  const ssize_t read_size = pread(file_->get(), bytes.data(), size, start_offset_ + static_cast<off_t>(offset));
  if (read_size < 0) throw UserError("cannot read input {}: {}", name_, format_errno());
  bytes.resize(read_size);
  return bytes;
}

}  // namespace braidcast
