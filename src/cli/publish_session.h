#pragma once

#include "media/input.h"
#include "media/ts/filler_gate.h"
#include "publisher/publisher.h"
#include "runtime/address/host_resolver.h"
#include "runtime/host/role_process.h"

namespace braidcast {

// Joins an encoder input and a publisher.
class PublishSession {
 public:
  // Sets `entropy`, `unix_time_offset` and the kind of input in `config`. `input_location` is as for Input. Throws
  // UserError.
  PublishSession(const RoleConfig& role, const PublisherConfig& config, const std::string& input_location,
                 const std::vector<std::string>& seeder_addresses = {});

  // Returns whether the stream ended, or the publisher shut down, without an error.
  bool run_until_finished();
  [[nodiscard]] const Publisher& get_publisher() { return publisher_.get_node(); }
  [[nodiscard]] const Input& get_input() const { return *input_; }

 private:
  [[nodiscard]] InputEventHandler make_input_handler();
  void update_reading();
  void update_file_reading();
  void handle_input_event(const InputEvent& event);
  [[nodiscard]] MonitorSnapshot take_snapshot();

  RoleProcess process_;
  MacKey digest_key_;
  int restart_count_ = 0;  // Of a file. Events from before a restart may still be queued.
  std::unique_ptr<Input> input_;
  Duration input_duration_{};  // Of its segments so far.
  MediaDetector media_detector_;
  bool is_input_verified_ = true;
  int break_count_ = 0;
  Duration missing_duration_{};
  HostedNode<Publisher> publisher_;
  Timer readiness_timer_;
  HostResolver seeder_resolver_;
};

}  // namespace braidcast
