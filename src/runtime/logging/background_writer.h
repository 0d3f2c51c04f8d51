#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <thread>

#include "common/file_descriptor.h"
#include "common/time.h"

namespace braidcast {

// Whether `path` is a regular file whose last line is incomplete, as a crash can leave it.
bool has_partial_line(const std::string& path);
// Blocks until all of `lines` are written, and returns 0. After an error it returns errno, and leaves no partial line.
int write_lines(int descriptor, std::string_view lines);

// Writes lines to a descriptor from its own thread, so that a slow reader or disk never blocks the caller.
class BackgroundWriter {
 public:
  // `handle_error` gets the errno of the first failed write, on the writer's thread. Later records are discarded.
  // If `descriptor` is not open, that thread opens `fifo_path` instead, which waits for a reader.
  BackgroundWriter(FileDescriptor descriptor, std::size_t max_queued_size, std::function<void(int)> handle_error = {},
                   std::string fifo_path = {});
  // Does not wait for a write that is blocked.
  ~BackgroundWriter();

  // Returns false and discards `record` if `max_queued_size` bytes are waiting. May be called from any thread.
  bool queue_record(std::string_view record);

  // Returns true once all queued records are written; false if a write failed or after `timeout`.
  bool wait_until_written(Duration timeout);

 private:
  struct State;

  std::shared_ptr<State> state_;
  std::thread thread_;
};

}  // namespace braidcast
