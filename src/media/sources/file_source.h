#pragma once

#include <atomic>
#include <memory>

#include "common/file_descriptor.h"
#include "media/input_event.h"

namespace braidcast {

struct FileData {
  Bytes bytes;
  bool is_end = false;
};

// A regular file, whose format is checked at construction, or a pipe, whose format is checked when data arrives.
// Copies read one regular file independently.
class FileSource {
 public:
  // `path` is "-" for standard input.
  explicit FileSource(const std::string& path);

  [[nodiscard]] InputKind get_kind() const { return kind_; }
  // Waits for at most `timeout`. May return no bytes. Throws UserError, as the constructor does.
  FileData read_data(Duration timeout);

  // The rest requires a regular file.

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  // A digest of the size, and of the first and the last MiB.
  [[nodiscard]] const Sha256Digest& get_fingerprint() const { return fingerprint_; }
  // Whether a copy has ended early, because the file was rewritten and did not get its content back. Thread-safe.
  [[nodiscard]] bool is_truncated() const { return *is_truncated_; }
  // Moves to a packet from which a segmenter has found the tables and the cuts by `media_offset`, and returns the
  // offset of that packet. Both offsets count only the bytes of whole packets. Call it before the first read_data.
  std::uint64_t seek_before(std::uint64_t media_offset, const ExpectedMedia& expected);

 private:
  [[nodiscard]] Sha256Digest compute_fingerprint() const;
  [[nodiscard]] bool is_shorter() const;  // Than at construction.
  [[nodiscard]] bool has_other_content();
  FileData wait_for_rewrite(Duration timeout);
  // `offset` counts from start_offset_. Returns fewer bytes at the end of the file.
  [[nodiscard]] Bytes read_range(std::uint64_t offset, std::size_t size) const;

  std::string name_;
  std::shared_ptr<const FileDescriptor> file_;
  InputKind kind_ = InputKind::kPipe;
  off_t start_offset_ = 0;
  std::uint64_t size_ = 0;        // From start_offset_, at construction.
  off_t file_offset_ = 0;         // That of the descriptor does not move, so that standard input can be read again.
  Bytes buffer_ = Bytes(65'536);  // The capacity of a pipe.
  Bytes pending_bytes_;           // Read for the format check, and not yet returned.
  bool is_format_checked_ = false;
  Sha256Digest fingerprint_{};
  std::chrono::nanoseconds change_time_{};         // Of the file, at the last read.
  std::optional<Duration> rewrite_wait_duration_;  // Since the file was found changed.
  std::shared_ptr<std::atomic<bool>> is_truncated_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace braidcast
