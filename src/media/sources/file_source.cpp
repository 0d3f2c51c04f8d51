#include "media/sources/file_source.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/error.h"
#include "media/descriptor_wait.h"
#include "media/ts/format_check.h"

namespace braidcast {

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
    file_offset_ = lseek(file_->get(), 0, SEEK_CUR);
    Bytes prefix;
    while (!is_format_checked_) prefix = read_data({}).bytes;
    pending_bytes_ = std::move(prefix);
  }
}

FileData FileSource::read_data(Duration timeout) {
  if (!wait_for_descriptor(file_->get(), POLLIN, timeout)) return {};
  Bytes bytes = std::exchange(pending_bytes_, {});
  const ssize_t size = kind_ == InputKind::kFile ? pread(file_->get(), buffer_.data(), buffer_.size(), file_offset_)
                                                 : read(file_->get(), buffer_.data(), buffer_.size());
  if (size < 0 && errno != EAGAIN && errno != EINTR) throw UserError("cannot read input {}: {}", name_, format_errno());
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

}  // namespace braidcast
