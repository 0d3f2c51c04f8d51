#include "runtime/udp/splice_pipe.h"

#include <absl/container/inlined_vector.h>
#include <fcntl.h>

#include <array>

namespace braidcast {
namespace {

constexpr std::size_t kPipeSize = 1 << 20;  // The default of fs.pipe-max-size.
constexpr std::size_t kPageSize = 4096;     // A larger one only takes fewer fragments.
// MAX_SKB_FRAGS. Each spliced page is one fragment, even within a huge page.
constexpr std::size_t kMaxFragmentCount = 17;
constexpr std::size_t kMaxCopiedFragmentCount = 2;

using Buffers = absl::InlinedVector<iovec, 128>;

std::size_t compute_message_size(const msghdr& header) {
  std::size_t size = 0;
  for (const iovec& buffer : std::span(header.msg_iov, header.msg_iovlen)) size += buffer.iov_len;
  return size;
}

// Of the message's last `free_count` pages.
std::size_t compute_suffix_size(const msghdr& header, std::size_t free_count) {
  std::size_t size = 0;
  for (std::size_t index = header.msg_iovlen; index > 0 && free_count > 0; --index) {
    const iovec& buffer = header.msg_iov[index - 1];
    const std::size_t end = reinterpret_cast<std::uintptr_t>(buffer.iov_base) % kPageSize + buffer.iov_len;
    const std::size_t page_count = (end + kPageSize - 1) / kPageSize;
    if (page_count > free_count) return size + end - (page_count - free_count) * kPageSize;
    size += buffer.iov_len;
    free_count -= page_count;
  }
  return size;
}

// The start of a message with too many pages is copied.
std::size_t compute_spliced_size(const msghdr& header) {
  const std::size_t size = compute_suffix_size(header, kMaxFragmentCount);
  return size == compute_message_size(header)
             ? size
             : compute_suffix_size(header, kMaxFragmentCount - kMaxCopiedFragmentCount);
}

// Appends the buffers of `size` bytes of the message, from `offset` on.
void append_range(const msghdr& header, std::size_t offset, std::size_t size, Buffers& buffers) {
  for (const iovec& buffer : std::span(header.msg_iov, header.msg_iovlen)) {
    const std::size_t skipped_size = std::min(offset, buffer.iov_len);
    const std::size_t used_size = std::min(size, buffer.iov_len - skipped_size);
    if (used_size > 0) buffers.push_back({static_cast<char*>(buffer.iov_base) + skipped_size, used_size});
    offset -= skipped_size;
    size -= used_size;
  }
}

}  // namespace

int SplicePipe::send_messages(int socket_descriptor, std::span<const mmsghdr> messages) {
  // After a failure, the next message is likely to fail too.
  const std::size_t max_count = read_end_.is_open() ? kPipeSize / getpagesize() / kMaxFragmentCount : 1;
  messages = messages.first(std::clamp<std::size_t>(max_count, 1, messages.size()));
  int sent_count = 0;
  if ((read_end_.is_open() || open_pipe()) && fill_pipe(messages)) {
    while (splice_message(socket_descriptor, messages[sent_count].msg_hdr)) {
      if (++sent_count == std::ssize(messages)) return sent_count;
    }
  }
  // Neither the pipe nor the socket may keep bytes that would become part of the next message.
  const int error = errno;
  read_end_ = FileDescriptor();
  write_end_ = FileDescriptor();
  send(socket_descriptor, nullptr, 0, 0);
  errno = error;
  return sent_count;
}

bool SplicePipe::open_pipe() {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) return false;
  read_end_ = FileDescriptor(descriptors[0]);
  write_end_ = FileDescriptor(descriptors[1]);
  return fcntl(write_end_.get(), F_SETPIPE_SZ, kPipeSize) >= 0;
}

bool SplicePipe::fill_pipe(std::span<const mmsghdr> messages) const {
  Buffers buffers;
  std::size_t total_size = 0;
  for (const mmsghdr& message : messages) {
    const std::size_t size = compute_spliced_size(message.msg_hdr);
    append_range(message.msg_hdr, compute_message_size(message.msg_hdr) - size, size, buffers);
    total_size += size;
  }
  errno = EMSGSIZE;  // For a partial result.
  const ssize_t result = vmsplice(write_end_.get(), buffers.data(), buffers.size(), SPLICE_F_NONBLOCK);
  return result == static_cast<ssize_t>(total_size);
}

bool SplicePipe::splice_message(int socket_descriptor, msghdr header) const {
  std::size_t remaining_size = compute_spliced_size(header);
  // splice takes no destination or control messages, so the copied start of the message passes them, even if empty.
  Buffers buffers;
  append_range(header, 0, compute_message_size(header) - remaining_size, buffers);
  header.msg_iov = buffers.data();
  header.msg_iovlen = buffers.size();
  if (sendmsg(socket_descriptor, &header, MSG_MORE) < 0) return false;
  // A signal can end a call early.
  while (remaining_size > 0) {
    const ssize_t size = splice(read_end_.get(), nullptr, socket_descriptor, nullptr, remaining_size, 0);
    if (size <= 0) return false;
    remaining_size -= size;
  }
  return true;
}

}  // namespace braidcast
