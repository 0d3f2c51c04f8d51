#pragma once

#include "publisher/publisher.h"
#include "testbed/check/server_recorders.h"
#include "testbed/scenario/publisher_setup.h"
#include "testbed/sim/host.h"

namespace braidcast {

// Runs a publisher and feeds it the scenario's stream.
class PublisherHost final : public Host {
 public:
  PublisherHost(ShardContext& context, NodeIndex index)
      : Host(context, index, context.world.get_server_start_time(index)) {}

 private:
  std::unique_ptr<Node> start_node(const Secret& entropy) override;
  void finish_record(TrueTime planned_end_time) override;
  void record_received(const Datagram& /*datagram*/) override {}
  void record_sent(const Burst& burst) override { recorder_->record_sent(burst); }
  void record_event(const Event& event) override { recorder_->record_event(get_true_time(), event); }
  void run_action() override;

  void schedule_next_input();

  PublisherState state_;
  std::unique_ptr<ScenarioInput> feed_;
  std::optional<PublisherRecorder> recorder_;
  Publisher* publisher_ = nullptr;  // Null if a test replaced it.
};

}  // namespace braidcast
