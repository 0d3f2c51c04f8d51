#pragma once

#include "media/input.h"
#include "publisher/publisher.h"
#include "runtime/role_process.h"

namespace braidcast {

// Joins an encoder input and a publisher.
class PublishSession {
 public:
  // Sets `entropy`, `unix_time_offset` and the kind of input in `config`. `input_location` is as for Input. Throws
  // UserError.
  PublishSession(const RoleConfig& role, const PublisherConfig& config, const std::string& input_location);

  // Returns whether the stream ended, or the publisher shut down, without an error.
  bool run_until_finished();

 private:
  void update_reading();
  void handle_input_event(const InputEvent& event);
  [[nodiscard]] MonitorSnapshot take_snapshot();

  RoleProcess process_;
  Input input_;
  HostedNode<Publisher> publisher_;
  Timer readiness_timer_;
};

}  // namespace braidcast
