#include "media/file_output.h"

#include <fmt/core.h>

#include <csignal>

#include "media/outputs/player_queue.h"

namespace braidcast {
namespace {

constexpr Duration kPollTimeout = 50ms;
// A write to a disk cannot be interrupted.
constexpr Duration kCancellationTimeout = 1s;

std::string format_name(const std::string& path) { return path == "-" ? "standard output" : "output \"" + path + '"'; }

}  // namespace

class FileOutput::Writer {
 public:
  Writer(std::unique_ptr<OutputTarget> target, std::string name, Handlers handlers, std::optional<Duration> max_lag)
      : name_(std::move(name)), handlers_(std::move(handlers)), max_lag_(max_lag), target_(std::move(target)) {}

  PlayerQueue& get_queue() { return queue_; }
  [[nodiscard]] PlaybackCursor get_initial_cursor() const { return target_->get_initial_cursor(); }

  void run_thread() {
    // A closed pipe or a file size limit then fails the write instead of ending the process.
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGPIPE);
    sigaddset(&signals, SIGXFSZ);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);

    int error = 0;
    while (error == 0 && !queue_.is_finished()) {
      if (const std::optional<PlayerSegment> segment = queue_.wait_for_segment(kPollTimeout)) {
        error = process_segment(*segment);
      } else {
        save_cursor();
      }
    }
    queue_.close_queue();
    save_cursor();
    if (error == 0) error = target_->close_target();
    const std::string cause = error == EPIPE ? "the player closed the pipe" : format_errno(error);
    const std::lock_guard lock(mutex_);
    if (!is_canceled_) {
      handlers_.handle_completion(error == 0 ? "" : fmt::format("cannot write to {}: {}", name_, cause));
    }
    has_finished_ = true;
    finished_.notify_all();
  }

  std::optional<SegmentNumber> drop_stalled_segments(Duration max_lag) {
    const std::lock_guard lock(mutex_);
    if (has_finished_ || !drop_segments(max_lag)) return std::nullopt;
    target_->expedite_write();
    record_suspension();
    return irrevocable_segment_.value_or(last_written_segment_);
  }

  void set_cursor(const PlaybackCursor& cursor) {
    const std::lock_guard lock(mutex_);
    unsaved_cursor_ = cursor;
  }

  // Returns whether the thread has finished.
  bool cancel_writes() {
    std::unique_lock lock(mutex_);
    is_canceled_ = true;
    queue_.close_queue();
    drop_segments(-1s);
    target_->cancel_waits();
    return finished_.wait_for(lock, kCancellationTimeout, [this] { return has_finished_; });
  }

  SegmentNumber get_last_written_segment() {
    const std::lock_guard lock(mutex_);
    return last_written_segment_;
  }

  [[nodiscard]] SegmentNumber get_suspended_segment() const { return suspended_segment_; }

  std::optional<UndeliveredMedia> take_truncated_segment() {
    const std::lock_guard lock(mutex_);
    const std::size_t size = target_->get_truncated_size();
    const std::optional<SegmentNumber> segment = std::exchange(irrevocable_segment_, std::nullopt);
    return segment && size > 0 ? std::optional(UndeliveredMedia{*segment, size}) : std::nullopt;
  }

 private:
  // Requires `mutex_`.
  void record_suspension() {
    if (irrevocable_segment_ && target_->was_write_suspended()) suspended_segment_ = *irrevocable_segment_;
  }

  // Requires `mutex_`.
  bool drop_segments(Duration max_lag) {
    if (!queue_.drop_stalled_segments(std::chrono::steady_clock::now(), max_lag)) return false;
    is_first_segment_dropped_ = !irrevocable_segment_;
    return true;
  }

  void save_cursor() {
    std::unique_lock lock(mutex_);
    const PlaybackCursor cursor = std::exchange(unsaved_cursor_, {});
    if (!cursor.reference || cursor.reference->commit.descriptor.segment < last_written_segment_) return;
    lock.unlock();
    target_->save_cursor(cursor);
  }

  // Takes the first segment of the queue, unless the target is not writable. Returns 0 or an errno value.
  int process_segment(const PlayerSegment& segment) {
    const bool is_writable = target_->wait_until_writable(segment.media->size(), kPollTimeout);
    std::unique_lock lock(mutex_);
    const bool is_written = !is_first_segment_dropped_;
    if (is_written) {
      if (!is_writable) return 0;
      // After a suspension of the process, this thread can run before the one that drops the segment.
      if (const SteadyTime now = std::chrono::steady_clock::now();
          max_lag_ && now - queue_.get_oldest_push_time().value_or(now) > *max_lag_) {
        lock.unlock();
        std::this_thread::sleep_for(kPollTimeout);
        return 0;
      }
      if (!target_->can_remove_segment()) irrevocable_segment_ = segment.number;
      lock.unlock();
      const int error = target_->write_segment(segment);
      lock.lock();
      if (error != 0) {
        // Its skip is reported only after this thread has finished, which does not know the gap before it.
        if (!is_first_segment_dropped_ && segment.commit)
          unsaved_cursor_ =
              make_cursor_after({*segment.commit, segment.local_ingest_time}, GapEvent{0, segment.duration});
        return error;
      }
    }
    record_suspension();
    irrevocable_segment_.reset();
    queue_.pop_segment();
    if (std::exchange(is_first_segment_dropped_, false)) {
      lock.unlock();
      return is_written ? target_->remove_segment() : 0;
    }
    last_written_segment_ = segment.number;
    if (!is_canceled_) handlers_.handle_write(segment.number);
    return 0;
  }

  std::string name_;
  Handlers handlers_;
  std::optional<Duration> max_lag_;
  std::unique_ptr<OutputTarget> target_;
  PlayerQueue queue_;
  std::atomic<SegmentNumber> suspended_segment_ = 0;

  // Makes each segment's outcome one decision. It is never held while the target blocks.
  std::mutex mutex_;
  std::condition_variable finished_;
  std::optional<SegmentNumber> irrevocable_segment_;  // The reader may have a part of it.
  SegmentNumber last_written_segment_ = 0;
  PlaybackCursor unsaved_cursor_;
  bool is_first_segment_dropped_ = false;
  bool is_canceled_ = false;
  bool has_finished_ = false;
};

FileOutput::FileOutput(const std::string& path, Handlers handlers, std::optional<Duration> max_lag)
    : FileOutput(open_output_target(path, format_name(path)), format_name(path), std::move(handlers), max_lag) {}

FileOutput::FileOutput(std::unique_ptr<OutputTarget> target, std::string name, Handlers handlers,
                       std::optional<Duration> max_lag)
    : writer_(std::make_shared<Writer>(std::move(target), std::move(name), std::move(handlers), max_lag)),
      initial_cursor_(writer_->get_initial_cursor()),
      thread_(&Writer::run_thread, writer_) {}

FileOutput::~FileOutput() { cancel_writes(); }

bool FileOutput::write_segment(const PlayerSegment& segment) {
  return writer_->get_queue().push_segment(std::chrono::steady_clock::now(), segment);
}

std::optional<SegmentNumber> FileOutput::drop_stalled_segments(Duration max_lag) {
  return writer_->drop_stalled_segments(max_lag);
}

void FileOutput::save_cursor(const PlaybackCursor& cursor) { writer_->set_cursor(cursor); }

SegmentNumber FileOutput::get_suspended_segment() const { return writer_->get_suspended_segment(); }

std::optional<UndeliveredMedia> FileOutput::take_truncated_segment() { return writer_->take_truncated_segment(); }

void FileOutput::close_stream() { writer_->get_queue().close_queue(); }

SegmentNumber FileOutput::cancel_writes() {
  if (thread_.joinable()) writer_->cancel_writes() ? thread_.join() : thread_.detach();
  return writer_->get_last_written_segment();
}

}  // namespace braidcast
