#include "runtime/logging/background_writer.h"

#include <fcntl.h>
#include <poll.h>

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <mutex>

namespace braidcast {
namespace {

// Removes the incomplete last line of `written_bytes`, if they end a regular file.
void remove_partial_line(int descriptor, std::string_view written_bytes) {
  const auto partial_size = static_cast<off_t>(written_bytes.size() - (written_bytes.rfind('\n') + 1));
  const off_t offset = lseek(descriptor, 0, SEEK_CUR);
  if (partial_size > 0 && offset >= partial_size && offset == lseek(descriptor, 0, SEEK_END))
    std::ignore = ftruncate(descriptor, offset - partial_size);
}

}  // namespace

bool has_partial_line(const std::string& path) {
  std::error_code error;
  char last_character = '\n';
  if (std::filesystem::is_regular_file(path, error)) std::ifstream(path).seekg(-1, std::ios::end).get(last_character);
  return last_character != '\n';
}

int write_lines(int descriptor, std::string_view lines) {
  for (std::string_view bytes = lines; !bytes.empty();) {
    const ssize_t written_size = write(descriptor, bytes.data(), bytes.size());
    if (written_size >= 0) {
      bytes.remove_prefix(written_size);
    } else if (errno == EAGAIN) {  // An inherited descriptor may be non-blocking.
      pollfd request{.fd = descriptor, .events = POLLOUT};
      poll(&request, 1, -1);
    } else if (errno != EINTR) {
      const int error = errno;
      remove_partial_line(descriptor, lines.substr(0, lines.size() - bytes.size()));
      return error;
    }
  }
  return 0;
}

struct BackgroundWriter::State {
  FileDescriptor descriptor;
  std::size_t max_queued_size = 0;
  std::function<void(int)> handle_error;
  std::string fifo_path;

  std::mutex mutex;
  std::condition_variable change;
  std::string queue;
  bool is_writing = false;
  bool has_failed = false;
  bool is_closed = false;

  void write_until_closed() {
    std::unique_lock lock(mutex);
    while (!has_failed) {
      change.wait(lock, [this] { return is_closed || !queue.empty(); });
      if (is_closed) return;
      const std::string bytes = std::exchange(queue, {});
      is_writing = true;
      lock.unlock();
      if (!descriptor.is_open()) descriptor = FileDescriptor(open(fifo_path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
      const int error = descriptor.is_open() ? write_lines(descriptor.get(), bytes) : errno;
      lock.lock();
      is_writing = false;
      has_failed = error != 0;
      if (has_failed && !is_closed && handle_error) handle_error(error);
      change.notify_all();
    }
  }
};

BackgroundWriter::BackgroundWriter(FileDescriptor descriptor, std::size_t max_queued_size,
                                   std::function<void(int)> handle_error, std::string fifo_path)
    : state_(new State{std::move(descriptor), max_queued_size, std::move(handle_error), std::move(fifo_path)}),
      thread_([state = state_] { state->write_until_closed(); }) {}

BackgroundWriter::~BackgroundWriter() {
  std::unique_lock lock(state_->mutex);
  state_->is_closed = true;
  state_->change.notify_all();
  if (state_->is_writing) {
    thread_.detach();
  } else {
    lock.unlock();
    thread_.join();
  }
}

bool BackgroundWriter::queue_record(std::string_view record) {
  const std::lock_guard lock(state_->mutex);
  if (state_->has_failed) return true;
  if (state_->queue.size() >= state_->max_queued_size) return false;
  state_->queue += record;
  state_->change.notify_all();
  return true;
}

bool BackgroundWriter::wait_until_written(Duration timeout) {
  std::unique_lock lock(state_->mutex);
  const auto is_finished = [this] { return state_->has_failed || (state_->queue.empty() && !state_->is_writing); };
  return state_->change.wait_for(lock, timeout, is_finished) && !state_->has_failed;
}

}  // namespace braidcast
