#pragma once

#include "runtime/loop/event_loop.h"
#include "testbed/lab/child_process.h"
#include "testbed/lab/lab_messages.h"
#include "testbed/lab/message_channel.h"

namespace braidcast {

// The supervisor's side of one worker process.
class WorkerHandle {
 public:
  // The role of the node of `first_command` selects the kind of worker. `on_end` is called when the process has ended.
  WorkerHandle(EventLoop& loop, const LabPlan& plan, const WorkerCommand& first_command, std::string name,
               Callback on_end);

  void send_command(const WorkerCommand& command);
  // After SIGKILL, the end of the process is no failure.
  void send_signal(int signal);
  // Returns when the process has ended, so that its port is free.
  void kill_process();

  [[nodiscard]] bool is_running() const { return is_running_; }
  // Empty unless the process ended by itself with an error.
  [[nodiscard]] const std::string& get_failure() const { return failure_; }
  [[nodiscard]] WorkerSnapshot get_snapshot() const;

 private:
  WorkerHandle(EventLoop& loop, Pipe input, Pipe output);
  void read_snapshots();

  std::string name_;
  Callback on_end_;
  ChildProcess process_;
  MessageChannel channel_;
  ReadWatcher watcher_;
  bool is_running_ = true;
  bool is_end_expected_ = false;
  std::string failure_;
  std::string snapshot_;  // Serialized, because most are replaced unread.
};

}  // namespace braidcast
