#include "media/file_output.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <climits>
#include <csignal>
#include <thread>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "media/descriptor_wait.h"
#include "media/outputs/player_queue.h"
#include "media/outputs/recording_file.h"

namespace braidcast {
namespace {

// Bounds the wait in cancel_writes.
constexpr Duration kPollTimeout = 100ms;
// No event tells that a pipe's content fits a smaller size.
constexpr Duration kPipeResizeInterval = 20ms;

}  // namespace

class FileOutput::Writer {
 public:
  Writer(const std::string& path, Handlers handlers)
      : name_(path == "-" ? "standard output" : "output \"" + path + '"'),
        handlers_(std::move(handlers)),
        file_(path == "-" ? FileDescriptor(fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0)) : open_recording(path, name_)) {
    struct stat status {};
    if (!file_.is_open() || fstat(file_.get(), &status) != 0) {
      throw UserError("cannot open {}: {}", name_, format_errno());
    }
    if (isatty(file_.get()) != 0) throw UserError("{} is a terminal; expected a file or a pipe to a player", name_);
    is_regular_file_ = S_ISREG(status.st_mode);
    pipe_size_ = fcntl(file_.get(), F_GETPIPE_SZ);
    is_resumed_recording_ = is_regular_file_ && path != "-" && status.st_size > 0;
    thread_ = std::jthread([this](const std::stop_token& stop) { run_thread(stop); });
  }

  ~Writer() { cancel_writes(); }

  SegmentNumber cancel_writes() {
    thread_.request_stop();
    queue_.close_queue();
    if (thread_.joinable()) thread_.join();
    return last_written_segment_;
  }

  PlayerQueue& get_queue() { return queue_; }
  [[nodiscard]] bool is_pipe() const { return pipe_size_ > 0; }

 private:
  void run_thread(const std::stop_token& stop) {
    // A closed pipe or a file size limit then fails the write instead of ending the process.
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGPIPE);
    sigaddset(&signals, SIGXFSZ);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);

    int error = 0;
    while (error == 0 && !queue_.is_finished()) {
      if (const std::optional<PlayerSegment> segment = queue_.wait_for_segment(kPollTimeout)) {
        if (std::exchange(is_resumed_recording_, false)) error = pad_partial_packet(file_.get());
        if (error == 0) error = write_media(*segment->media, stop);
        if (error == 0) {
          last_written_segment_ = segment->number;
          handlers_.handle_write(segment->number);
          restore_pipe_size(stop);
        }
        queue_.pop_segment();
      }
    }
    queue_.close_queue();
    if (stop.stop_requested()) return;
    const std::string cause = error == EPIPE ? "the player closed the pipe" : format_errno(error);
    handlers_.handle_completion(error == 0 ? "" : fmt::format("cannot write to {}: {}", name_, cause));
  }

  // Returns 0 or an errno value.
  int write_media(ByteView media, const std::stop_token& stop) {
    for (std::size_t offset = 0; offset < media.size();) {
      if (is_pipe() && !is_pipe_enlarged_ && queue_.is_dropping()) {
        is_pipe_enlarged_ = fcntl(file_.get(), F_SETPIPE_SZ, pipe_size_ + static_cast<int>(media.size() - offset)) > 0;
      }
      if (stop.stop_requested() && !is_regular_file_) return ECANCELED;
      if (!wait_for_descriptor(file_.get(), POLLOUT, kPollTimeout)) continue;
      // A writable pipe takes PIPE_BUF bytes without blocking. O_NONBLOCK would also affect processes that share it.
      const std::size_t size = std::min<std::size_t>(media.size() - offset, is_regular_file_ ? SIZE_MAX : PIPE_BUF);
      const ssize_t written_size = write(file_.get(), &media[offset], size);
      if (written_size >= 0) {
        offset += written_size;
      } else if (const int error = errno; error != EINTR && error != EAGAIN) {
        if (is_regular_file_ && offset > 0) remove_partial_segment(offset);
        return error;
      }
    }
    return 0;
  }

  // A large pipe would hide the reader's lag from the queue.
  void restore_pipe_size(const std::stop_token& stop) {
    if (!std::exchange(is_pipe_enlarged_, false)) return;
    while (fcntl(file_.get(), F_SETPIPE_SZ, pipe_size_) < 0 && errno == EBUSY && !stop.stop_requested()) {
      if (wait_for_descriptor(file_.get(), POLLERR, kPipeResizeInterval)) return;
    }
  }

  void remove_partial_segment(std::size_t size) const {
    std::ignore = ftruncate(file_.get(), lseek(file_.get(), -static_cast<off_t>(size), SEEK_CUR));
  }

  std::string name_;
  Handlers handlers_;
  FileDescriptor file_;
  int pipe_size_ = -1;  // The original one.
  bool is_pipe_enlarged_ = false;
  bool is_regular_file_ = false;
  bool is_resumed_recording_ = false;  // And nothing has been appended to it yet.
  SegmentNumber last_written_segment_ = 0;
  PlayerQueue queue_;
  std::jthread thread_;
};

FileOutput::FileOutput(const std::string& path, Handlers handlers)
    : writer_(std::make_unique<Writer>(path, std::move(handlers))) {}

FileOutput::~FileOutput() = default;

bool FileOutput::write_segment(const PlayerSegment& segment) {
  return writer_->get_queue().push_segment(std::chrono::steady_clock::now(), segment);
}

std::optional<SegmentNumber> FileOutput::drop_stalled_segments() {
  if (!writer_->is_pipe()) return std::nullopt;
  return writer_->get_queue().drop_stalled_segments(std::chrono::steady_clock::now());
}

void FileOutput::close_stream() { writer_->get_queue().close_queue(); }

SegmentNumber FileOutput::cancel_writes() { return writer_->cancel_writes(); }

}  // namespace braidcast
