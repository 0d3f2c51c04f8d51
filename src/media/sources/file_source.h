#pragma once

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

 private:
  std::string name_;
  std::shared_ptr<const FileDescriptor> file_;
  InputKind kind_ = InputKind::kPipe;
  off_t file_offset_ = 0;         // That of the descriptor does not move, so that standard input can be read again.
  Bytes buffer_ = Bytes(65'536);  // The capacity of a pipe.
  Bytes pending_bytes_;           // Read for the format check, and not yet returned.
  bool is_format_checked_ = false;
};

}  // namespace braidcast
