#include "media/outputs/recording_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "common/error.h"
#include "media/ts/packet.h"

namespace braidcast {
namespace {

constexpr mode_t kFileMode = 0666;
constexpr auto kPacketSize = static_cast<off_t>(kTsPacketSize);
constexpr off_t kProbeSize = 16 * kPacketSize;

bool starts_with_packets(const FileDescriptor& file, off_t size) {
  for (off_t offset = 0; offset < std::min(size, kProbeSize); offset += kPacketSize) {
    std::uint8_t byte = 0;
    if (pread(file.get(), &byte, 1, offset) != 1 || byte != kTsSyncByte) return false;
  }
  return size >= kPacketSize;
}

}  // namespace

FileDescriptor open_recording(const std::string& path, const std::string& name) {
  const auto open_path = [&](int flags) {
    FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, kFileMode));
    if (!file.is_open()) throw UserError("cannot open {}: {}", name, format_errno());
    return file;
  };
  FileDescriptor file = open_path(O_WRONLY | O_CREAT | O_APPEND);
  struct stat status {};
  check_system_call(fstat(file.get(), &status), "fstat");
  if (!S_ISREG(status.st_mode)) return file;
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw UserError("{} is being written by another process; expected a file of this viewer's own", name);
  }
  if (status.st_size > 0 && !starts_with_packets(open_path(O_RDONLY), status.st_size)) {
    throw UserError("{} holds {} bytes that are not MPEG-TS; expected a new file, or a recording to append to", name,
                    status.st_size);
  }
  return file;
}

int pad_partial_packet(int descriptor) {
  const off_t size = lseek(descriptor, 0, SEEK_END);
  const Bytes padding((kPacketSize - size % kPacketSize) % kPacketSize, 0xFF);
  return write(descriptor, padding.data(), padding.size()) < 0 ? errno : 0;
}

}  // namespace braidcast
