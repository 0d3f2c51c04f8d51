#include "media/outputs/output_target.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "common/error.h"
#include "media/outputs/reader_target.h"
#include "media/outputs/recording_file.h"

namespace braidcast {

std::unique_ptr<OutputTarget> open_output_target(const std::string& path, const std::string& name) {
  const bool is_inherited = path == "-";
  std::error_code error;
  // While this reader exists, opening the FIFO does not block. It reads nothing.
  const FileDescriptor fifo_reader(!is_inherited && std::filesystem::is_fifo(path, error)
                                       ? open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)
                                       : -1);
  FileDescriptor file(is_inherited ? fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0)
                                   : open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
  struct stat status {};
  if (!file.is_open() || fstat(file.get(), &status) != 0) throw UserError("cannot open {}: {}", name, format_errno());
  if (isatty(file.get()) != 0) throw UserError("{} is a terminal; expected a file or a pipe to a player", name);
  if (!is_inherited && (S_ISREG(status.st_mode) || S_ISFIFO(status.st_mode)) &&
      flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw UserError("{} is being written by another process; expected a file of this viewer's own", name);
  }
  // Empty for an anonymous pipe, which gets no further reader, and for a deleted file.
  const std::filesystem::path real_path =
      std::filesystem::canonical(fmt::format("/proc/self/fd/{}", file.get()), error);
  if (!S_ISREG(status.st_mode)) {
    return std::make_unique<ReaderTarget>(std::move(file), fifo_reader.is_open() && !real_path.empty());
  }
  if (!is_inherited) check_recording_format(path, name, status.st_size);
  const bool defers_fsync = is_locked_by_fsync(file);
  return std::make_unique<RecordingFile>(std::move(file), real_path, defers_fsync);
}

}  // namespace braidcast
