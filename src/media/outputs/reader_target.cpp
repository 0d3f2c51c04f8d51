#include "media/outputs/reader_target.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <climits>
#include <thread>

#include "media/descriptor_wait.h"
#include "runtime/loop/clock.h"

namespace braidcast {
namespace {

// No event tells that a FIFO has a reader, or that a pipe's content fits a smaller size.
constexpr Duration kPollInterval = 20ms;
constexpr Duration kMinSuspensionDuration = 25 * kPollInterval;
constexpr int kDefaultPipeSize = 64 * 1024;

}  // namespace

ReaderTarget::ReaderTarget(FileDescriptor file, bool awaits_reader)
    : file_(std::move(file)), awaits_reader_(awaits_reader), buffer_size_(fcntl(file_.get(), F_GETPIPE_SZ)) {
  socklen_t option_size = sizeof(buffer_size_);
  is_socket_ = getsockopt(file_.get(), SOL_SOCKET, SO_SNDBUF, &buffer_size_, &option_size) == 0;
  if (is_socket_) buffer_size_ /= 2;  // The kernel reports twice the size that was set (socket(7)).
}

bool ReaderTarget::wait_until_writable(std::size_t segment_size, Duration timeout) {
  is_expedited_ = was_suspended_ = false;
  const bool has_reader = !wait_for_descriptor(file_.get(), POLLERR, 0s);
  awaits_reader_ = awaits_reader_ && !has_reader;
  // A large buffer would hide the reader's lag from the queue.
  is_buffer_enlarged_ = is_buffer_enlarged_ && has_reader && resize_buffer(buffer_size_) == EBUSY;
  if (!awaits_reader_ && !is_buffer_enlarged_ && !(has_reader && is_large_pipe_full(segment_size)))
    return wait_for_descriptor(file_.get(), POLLOUT, timeout);
  std::this_thread::sleep_for(std::min(timeout, kPollInterval));
  return false;
}

int ReaderTarget::write_segment(const PlayerSegment& segment) {
  ByteView rest = *segment.media;
  // No signal interrupts a write that fits the pipe, so a suspended or killed viewer leaves a whole segment.
  if (enlarge_pipe(rest.size()))
    rest = rest.subspan(std::max<ssize_t>(write(file_.get(), rest.data(), rest.size()), 0));
  while (!rest.empty()) {
    truncated_size_ = rest.size() % segment.media->size();
    was_suspended_ = was_write_suspended();
    write_attempt_time_ = read_clock();
    const bool is_canceled = is_canceled_;
    if ((is_expedited_ || is_canceled) && !is_buffer_enlarged_) {
      is_buffer_enlarged_ = resize_buffer(buffer_size_ + static_cast<int>(rest.size())) == 0;
    }
    if (const ssize_t size = write_without_blocking(rest); size >= 0) {
      rest = rest.subspan(size);
    } else if (errno != EINTR && errno != EAGAIN) {
      return errno;
    } else if (!wait_for_descriptor(file_.get(), POLLOUT, kPollInterval) && is_canceled) {
      return ECANCELED;
    }
  }
  truncated_size_ = 0;
  write_attempt_time_ = kNever;
  return wait_for_reader();
}

bool ReaderTarget::was_write_suspended() const {
  return read_clock() - write_attempt_time_.load() > kMinSuspensionDuration || was_suspended_;
}

// A reader may have set the largest size that the kernel permits. Each write leaves up to a page of it unused.
bool ReaderTarget::is_large_pipe_full(std::size_t segment_size) const {
  const int size = fcntl(file_.get(), F_GETPIPE_SZ);
  int unread_size = 0;
  return size > 0 && ioctl(file_.get(), FIONREAD, &unread_size) == 0 && unread_size > kDefaultPipeSize &&
         unread_size + static_cast<int>(segment_size) > size - kDefaultPipeSize;
}

bool ReaderTarget::enlarge_pipe(std::size_t additional_size) {
  const int size = fcntl(file_.get(), F_GETPIPE_SZ);  // The reader may have changed it.
  if (size < 0) return false;
  buffer_size_ = size;
  is_buffer_enlarged_ = resize_buffer(size + static_cast<int>(additional_size)) == 0;
  return is_buffer_enlarged_ || static_cast<int>(additional_size) <= size - 2 * kDefaultPipeSize;
}

int ReaderTarget::wait_for_reader() {
  for (bool has_reader = true; is_buffer_enlarged_ && !is_expedited_ && !is_canceled_;) {
    is_buffer_enlarged_ = resize_buffer(buffer_size_) == EBUSY;
    if (!is_buffer_enlarged_) break;
    if (!has_reader) return EPIPE;
    has_reader = !wait_for_descriptor(file_.get(), POLLERR, kPollInterval);
  }
  return 0;
}

int ReaderTarget::close_target() {
  while (is_buffer_enlarged_ && !is_canceled_) wait_until_writable(0, kPollInterval);
  return 0;
}

// O_NONBLOCK would also affect processes that share the descriptor. A writable pipe takes PIPE_BUF bytes, and a socket
// takes bytes long before it counts as writable.
ssize_t ReaderTarget::write_without_blocking(ByteView bytes) const {
  const std::size_t size = std::min<std::size_t>(bytes.size(), PIPE_BUF);
  if (is_socket_) return send(file_.get(), bytes.data(), size, MSG_DONTWAIT);
  if (wait_for_descriptor(file_.get(), POLLOUT, 0s)) return write(file_.get(), bytes.data(), size);
  errno = EAGAIN;
  return -1;
}

int ReaderTarget::resize_buffer(int size) const {
  const int result = is_socket_ ? setsockopt(file_.get(), SOL_SOCKET, SO_SNDBUF, &size, sizeof(size))
                                : fcntl(file_.get(), F_SETPIPE_SZ, size);
  return result < 0 ? errno : 0;
}

}  // namespace braidcast
