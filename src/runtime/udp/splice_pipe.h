#pragma once

#include <sys/socket.h>

#include <span>

#include "common/file_descriptor.h"

namespace braidcast {

// Sends UDP messages by reference to their pages, with vmsplice(2) and splice(2). It takes more system calls than
// MSG_ZEROCOPY, but the kernel does not copy the pages for loopback or a veth.
class SplicePipe {
 public:
  // Sends the first of `messages` on the unconnected `socket_descriptor`, and returns how many. The kernel reports no
  // completion, so their bytes must never be overwritten. Requires a message. If it returns 0, errno is set.
  int send_messages(int socket_descriptor, std::span<const mmsghdr> messages);

 private:
  [[nodiscard]] bool open_pipe();
  [[nodiscard]] bool fill_pipe(std::span<const mmsghdr> messages) const;
  [[nodiscard]] bool splice_message(int socket_descriptor, msghdr header) const;

  FileDescriptor read_end_;
  FileDescriptor write_end_;
};

}  // namespace braidcast
