#pragma once

#include <atomic>

#include "media/outputs/output_target.h"

namespace braidcast {

// A pipe, a socket or a device. Its reader may have any byte that is written, so a segment that has begun is completed.
class ReaderTarget : public OutputTarget {
 public:
  // With `awaits_reader`, the lack of a reader is no error until the first write.
  ReaderTarget(FileDescriptor file, bool awaits_reader);

  bool wait_until_writable(std::size_t segment_size, Duration timeout) override;
  int write_segment(const PlayerSegment& segment) override;
  // Waits for the reader of a pipe to take the segment at which it stalled.
  int close_target() override;
  [[nodiscard]] bool was_write_suspended() const override;
  [[nodiscard]] std::size_t get_truncated_size() const override { return truncated_size_; }
  void expedite_write() override { is_expedited_ = true; }
  void cancel_waits() override { is_canceled_ = true; }

 private:
  [[nodiscard]] bool is_large_pipe_full(std::size_t segment_size) const;
  // Returns whether the target is a pipe that now has room for `additional_size`.
  bool enlarge_pipe(std::size_t additional_size);
  // Waits until the unread bytes fit the original buffer, so that the queue sees the reader's lag. Returns 0 or EPIPE.
  int wait_for_reader();
  // Returns as write(2) does.
  [[nodiscard]] ssize_t write_without_blocking(ByteView bytes) const;
  // Sets the capacity of the pipe or the socket. Returns 0 or an errno value.
  [[nodiscard]] int resize_buffer(int size) const;

  FileDescriptor file_;
  bool awaits_reader_;
  int buffer_size_;  // The original one.
  bool is_socket_ = false;
  bool is_buffer_enlarged_ = false;
  std::atomic<std::size_t> truncated_size_ = 0;
  std::atomic<TimePoint> write_attempt_time_ = kNever;  // kNever while no bytes are unwritten.
  std::atomic<bool> was_suspended_ = false;
  std::atomic<bool> is_expedited_ = false;
  std::atomic<bool> is_canceled_ = false;
};

}  // namespace braidcast
