#include "testbed/lab/worker_handle.h"

#include <fcntl.h>

#include <csignal>

#include "runtime/logging/log.h"

namespace braidcast {
namespace {

// The snapshot of a few hundred viewers fits, so that their process does not wait for the supervisor.
constexpr int kSnapshotPipeSize = 256 << 10;

}  // namespace

WorkerHandle::WorkerHandle(EventLoop& loop, Pipe input, Pipe output)
    : process_(kOwnExecutable, {"lab-worker"}, {.input = input.read_end.get(), .output = output.write_end.get()}),
      channel_(std::move(output.read_end), std::move(input.write_end)),
      watcher_(loop, [this] { read_snapshots(); }) {
  fcntl(channel_.get_input_descriptor(), F_SETPIPE_SZ, kSnapshotPipeSize);
  watcher_.set_descriptor(channel_.get_input_descriptor());
}

WorkerHandle::WorkerHandle(EventLoop& loop, const LabPlan& plan, const WorkerCommand& first_command, std::string name,
                           Callback on_end)
    : WorkerHandle(loop, create_pipe(), create_pipe()) {
  name_ = std::move(name);
  on_end_ = std::move(on_end);
  channel_.send_message(serialize_message(plan));
  send_command(first_command);
}

void WorkerHandle::send_command(const WorkerCommand& command) {
  if (is_running_) channel_.send_message(serialize_message(command));
}

void WorkerHandle::send_signal(int signal) {
  is_end_expected_ |= signal == SIGKILL;
  process_.send_signal(signal);
}

void WorkerHandle::kill_process() {
  send_signal(SIGKILL);
  while (is_running_) read_snapshots();
}

void WorkerHandle::read_snapshots() {
  const bool is_open = channel_.read_input();
  while (std::optional<std::string> message = channel_.dequeue_message()) snapshot_ = std::move(*message);
  if (is_open) return;
  watcher_.clear_descriptor();
  is_running_ = false;
  const int status = process_.wait_for_status();
  channel_ = MessageChannel(FileDescriptor(), FileDescriptor());
  if (status != 0 && !is_end_expected_) {
    failure_ = fmt::format("the process of {} {}", name_, format_wait_status(status));
    log_error("{}", failure_);
  }
  on_end_();
}

WorkerSnapshot WorkerHandle::get_snapshot() const {
  return snapshot_.empty() ? WorkerSnapshot{} : deserialize_message<WorkerSnapshot>(snapshot_);
}

}  // namespace braidcast
